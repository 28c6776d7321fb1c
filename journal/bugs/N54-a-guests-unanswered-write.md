# N54: one writer diverges over a guest's write that was never acknowledged

Status: open
Found by: the independent check of the promises, at 1a0547d.

## How it showed

A node's disk hung, and its memo was on the same disk. Its client's write went to the peer, and then failed with EIO, since the memo could not be saved.
The node was power-cycled during a cut, and sold alone. The pair came back `diverged`, and `diff` said that the peer had written a block, although it never had a client. Nothing was lost.

## Cause

A leader counts a guest's write as its own lone write at once. A guest whose memo names such a write serves nothing alone. This one's memo named none.

## Fix

A guest that could still serve alone forwards no write until a save of its memo, begun after that write arrived, has succeeded (`Node::is_probing_memo`). If the memo is out, the write fails as before, and the peer never sees it.

The first version of that let a write which a hung memo had held up land on the peer's newer one, as `writes_that_wait_behind_a_hung_disk_do_not_land_late` showed.
A wait of more than half the link timeout now makes those writes late, as a stall of the data disk does, and the nodes meet again so that the leader knows.

## Tests

`a_write_that_fails_for_want_of_the_memo_makes_no_divergence`, with a memo that hangs and one that fails. It fails without the fix.
`a_first_write_that_waits_for_the_memo_does_not_land_on_the_peers_newer_one` holds the second part. It was not run on the first version.
The second version met again even when the disk was back, and then wrote alone; `nor_is_it_made_alone_when_the_disk_and_the_memo_come_back_one_after_the_other` fails on it.

## Cost

The first write through the peer after a disk has gone out waits for one more sync of the memo. It was not measured.

## What is left

The link, the power or the memo can still fail in the round trip of that first write. If the node then writes alone on its old disk, the pair diverges. On an exclusive volume, that write can also fence its own client.
With the present messages, a run in which the write was acknowledged and the guest's whole machine was then rolled back leaves the same bytes on both disks, and must diverge.
A cure is possible: the guest would confirm its first write, and reply only once the leader has that on disk, and the leader would keep an unconfirmed one as in doubt. That mixes lone writes with writes in doubt, which `versions` rules out in several places, and was not built.
To make the guest outdated before it forwards would turn the divergence into a node that cannot sell, which is worse.

`nor_does_a_guests_first_write_if_the_power_fails_before_its_reply` is expected to fail.

For the README: If a node whose disk is out loses power during its first write through its peer, and then sells alone on that disk, the pair comes back `diverged`, although only its clients wrote. Run `resolve` with that node as the winner.
