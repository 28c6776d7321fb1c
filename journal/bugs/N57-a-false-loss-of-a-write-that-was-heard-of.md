# N57: a write that the peer has only heard of comes to pass for lost

Status: fixed
Found by: the simulator (the ordinary 50001363, 51052937 and 51080500, with a history of 8), as part of N36.

## How it showed

Both nodes reported a loss, though no disk had been replaced and nothing was missing.

## Cause

A node watches the peer's stamp from a meeting on. If no feed followed, the peer did not know that, and its history forgot the way from its volume to that write once it was full. The watcher then found the write nowhere. That takes more than 2,000 generations without a meeting that the watcher has saved.

## Fix

The history also spares what the peer may be watching: what its last hello missed, and each stamp that this node may have told it since. Of more than 16 such stamps it keeps the oldest 8 and the newest 8.

A watcher that has saved only one of those in between can still raise this false alarm, after 16 links that came to nothing and a whole history more. The bytes are then those of a peer that was restored to before that write and has gone on as long, which must be reported.

## Tests

`history::a_sale_that_the_peer_has_only_heard_of_does_not_come_to_pass_for_lost` fails without the fix, and so does the story `false-loss-of-a-write-that-was-only-heard-of`, with 7 of its 64 seeds.
The four seeds that N36 named had stopped failing by 1a0547d, so they could not be run again. No false loss was seen in 15,000 fresh schedules that all had a history of 8.

## Cost

The memo of format 3 has one more field. No commit is added, and nothing waits for it.

## Attempts that failed

To name those writes only when the peer's hello arrives missed the meetings in which only this node's did.
