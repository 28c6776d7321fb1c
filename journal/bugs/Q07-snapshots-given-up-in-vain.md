# Q7: A resync that cannot fit destroys snapshots in vain

Status: fixed
Found by: an independent tester.

## How it showed

A resync needed 420 MiB on a node that had 220, and whose seven snapshots held 77 together. It gave up four or five of them, gained 5 MiB, and stayed full. They were the last instances.

## Cause

The gain was the sum of each snapshot's distance from the volume, so a block that seven shared counted seven times. And for a write, a snapshot went if it differed from the volume, even if a copy held all its blocks.

## Fix

A walk through the map counts the slots that only such versions hold, each once. Nothing goes for a fetch until that count reaches what is lacking. For a write, a snapshot goes only if it has a block that no copy or replica shares.

An independent tester showed that the need grows while the peer sells on. So each step adds what the peer has written since the meeting. The snapshots that went before the need outgrew the room stay lost.

That count misses data in blocks that the peer had trimmed in the cut, so all snapshots can still go in vain. A resync that compares by hash cannot know its size beforehand. It still takes room as a write does.

**Cost:** while a fetch lacks room and the rough sum says that snapshots might make it, that walk runs in slices, for at most a twentieth of the time.

## Test

`a_resync_that_cannot_fit_costs_no_snapshot`, `a_full_disk_keeps_the_snapshots_whose_blocks_a_copy_has_too`.

The expected failure `a_resync_that_outgrows_the_room_costs_no_snapshot` shows the snapshots that go before the need outgrows the room.
