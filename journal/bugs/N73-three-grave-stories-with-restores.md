# N73: Three grave stories with restores

Status: fixed
Found by: the simulator, in 100,000 fresh `--restores` seeds from 58,000,000, at 9f8051c.

## How it showed

| Seed | Story | What the oracle said | What was wrong |
|---|---|---|---|
| 58068058 | `a-loss-is-forgotten-after-four-restores` | A node forgets a loss that nobody has accepted | twinvol |
| 58015953 | `a-loss-gives-too-late-a-time` | A write is gone that is older than the time which its loss gives | twinvol |
| 58014649 | `an-unreadable-block-after-a-restore` | A power loss leaves a block unreadable | The simulator |

## Cause

**The forgotten loss.** A copy had been reported as lost. A backup came back that listed it, but was from before its blocks had arrived. The listing counted as a version, so the loss was logged as found.

**The time.** A loss was given the earlier of two times: when the surviving volume was last level, and when the lost one was. That holds if the survivor is a backup of the lost volume.
Here both machines had been put back to before the write, and had become level without it. Both times were then later than the write.

## Fix

A loss is withdrawn only if one of the two disks has every block of a version with those writes (`is_on_a_disk` in `versions/losses.rs`).

A loss has a time only if the survivors have what the memo's volume had when it was last level, or are a backup from since that volume last started or was resynced. No other life of the pair fits into that span.
The memo names the version at which it began (`may_be_too_late` in `versions/extent.rs`). The watched writes of an outdated disk also get that disk's own time, if it is the earlier.

## Tests

Without the fixes, the first two stories fail with 3 and 21 of their 64 seeds, and `a-backup-of-another-life-gives-no-time` with 32.

## Cost

A loss stays open until the next meeting if its copy can be made whole only from both disks together. If both disks have gone back, a loss has no time if a node has been restarted or resynced since the surviving backup. Nor has it if that backup seems later than the last level pair because the clocks disagree.
The memo has one more field, and so format 4. The hello of protocol 15 has it too. A memo of format 3 lacks it until the pair has been level.

## Attempts that failed

At first only a survivor that had been level later than the lost volume counted as another life. The first life can be brought back and be level again, and is then the later.

## Changed tests

A backup may have a commit's frame without its data, and the memo beside it may know that this very commit became durable. The node then reports the block as unreadable, and is outdated.
Excuse 13 already allowed that, since two runs leave the same bytes and the same memo.
In one, the backup is taken while the frame is on the disk and a page of its data is not, because that is still on its way, or a full disk has refused or dropped it. The node then completes the commit, and its memo names it.
In the other, the backup is taken once the commit is durable and acknowledged, and that page is then damaged, so that it reads as it did before. Here the commit must not be dropped as torn, since its other blocks are sales.
So the block is unreadable in both. A backup of such a backup has the same bytes again.

The simulator tells the oracle which pages a backup lacks, and it missed two kinds: those that a restored disk still lacks when it is backed up before any start, and those that a full disk has refused or dropped and that have not been written again.
It now tells of these too. As before, only a page whose checksum is that of a damaged block in the last commits is excused. The oracle itself is unchanged.
The third story shows the first kind. `a-backup-after-a-refused-sync` (69003245 `--swarm`) and `a-backup-after-a-refused-write` show the second.

A later seed, 61920885 with `--restores`, showed a third kind: pages that a power loss has dropped, in a backup from before the next start. They are told of only when that backup is restored, so a plain power loss still excuses nothing. The story is `a-backup-after-a-power-loss`.

## What was left

Another life that was level in the very second in which the lost volume last was passed for its backup. That is fixed as [N131](N131-another-life-within-one-second.md).
