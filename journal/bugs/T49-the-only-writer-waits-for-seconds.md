# T49: The only writer waits for seconds beside a hung or limping disk

Status: fixed
Found by: an independent test that recorded clients under faults.

## How it showed

With the short settings, a write of 512 bytes waited 5 s for its own hung disk, where 1 s is promised. And a peer whose disk limped held the writer for 2 s at its 18th and 35th try, where 0.3 s is.

## Cause

A node leaves its disk early only once a write is durable on the peer. A write of part of a block must first read, and never got there. The second is `Relapses::leniency`, which is on purpose.

## Why the checks missed it

Their sales were of whole blocks, and their faults ended before the 16th try.

## Fix

For the first, the node asks its peer for a commit, in two new fields of the pulse (`session/disk_proof.rs`). A peer of 0.2.0 does not answer, so the wait is as before.

## Test

`a_write_of_part_of_a_block_leaves_a_hung_disk_as_soon_unless_the_peers_hangs_too`.

## Cost

One commit on the peer for each such stall.

## The second

Without the leniency, a peer that stalls at the start of every feed would never get level. So before a lenient try, the writer puts the feed off for a second and has the peer commit again and again. If one of those is late too, the disk limps, and gets no more time than usual.
`a_peer_whose_disk_limps_for_a_minute_never_gets_more_time` fails without that.

A peer of 0.2.0 still gets the time, and so does a disk that is sound for that second. No writer can both bound its wait for that disk and get it level.
