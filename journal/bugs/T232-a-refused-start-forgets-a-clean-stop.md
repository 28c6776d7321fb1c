# T232: A refused start removes the proof of a clean stop

Status: fixed
Found by: an independent test of [T116's fix](T116-a-blind-start-drops-commits.md).

## How it showed

A clean stop, then `tar --atime-preserve` and `chown -R`. A start could not read the log's end, and refused with "nothing was
changed". When the error had passed, the node said `OLD_DISK` and served nothing alone. Then both nodes reported a false loss.

## Cause

The start removed both `stopped` files before it read the log. So the next went by the files' times.

## Fix

Recovery gets the files through `StoppedStore`, which removes the proof durably just before the first operation that could
change them. If it cannot, that operation fails.

A start that is killed or fails after that write, as on a wrong name in the settings, is like any crash. A `chown` near one is open bug K30.

## What else was weighed

A refused start could write the proof again. But it would have to know that it had written nothing, and a kill would skip that.

## Test

`a_start_that_is_refused_leaves_the_proof_of_a_clean_stop` fails without the fix. Earlier tests had no refused recovery after a `chown`.
The first case was run again.

## Cost

None.
