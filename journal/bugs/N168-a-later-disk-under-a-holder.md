# N168: A disk that had more than the memo came back under a holder

Status: fixed
Found by: the simulator, among the neighbours of its stories (variation 82533943).

## How it showed

A node's data disk went back to a backup, and its latest sales were set aside or accepted as lost. A new client opened the exclusive volume and sent a write, which was never answered. Then the later disk was put back, beside the same memo.
The volume had gained sales that the holder had never seen, and the holder went on writing from its cache.

## Cause

The saved cache may lack the holders' latest writes. So what the volume had beyond it passed for theirs, if this node's clients had written it. Only holders that had sent no write were held to the stamp, and the stamp may not name such sales either.

## The fix

That allowance is right only if the memo is the disk's own note. If the memo has gone on without the disk, and the disk has writes beyond both the cache and the memo's stamp, the holders are fenced as the store is opened (`fence_caches_behind_disk` in `node/openings.rs`).
A node whose disk goes out saves its cache with the memo, so that a holder's write in flight on that disk does not count against it.

## Tests

The three stories that begin `a-later-disk-comes-back` failed without the fix.

## Cost

A needless fence in one order of faults: a node is killed under a holder's write, is started without that disk, and then gets it back with the unanswered write on it. No format has changed.

## An attempt that failed

The first compared the volume with the stamp after the start. That has by then taken in the disk's own settled writes.

## A fault in the first fix

An independent tester found the needless fence after a clean stop too, in 14 of 24 rounds, since a stop left the holder's unanswered writes out of the memo. A stop now saves the cache.
`no_holder_is_fenced_for_its_own_unanswered_writes_before_a_start_without_the_disk` fails without that, and the tester's case then passed 36 of 36 rounds.
That has a cost. If the data disk has just hung in a cut, and a holder has written, a stop gives up after about 8 s and exits with an error, as it already did with the link up. Nothing is lost.
