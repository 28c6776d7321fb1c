# T76: A simple unit in a crash loop is mostly healthy

Status: fixed
Found by: an independent test of the service's fixes.

## How it showed

`NOT_SERVING` showed in 3 of 52 samples.

## Cause

Each start succeeded, and the count of restarts began afresh. For the 30 s until that count became a failure, the service passed for serving. `crash_loop` had a unit whose start fails.

## Fix

The runner reports a unit that waits for its restart at two looks, or has crashed three times with no calm of 30 s. Both nodes then raise `NOT_SERVING`. The count outlasts a restart of the service, even a slow one, which the first draft missed. Failing each retry at its first crash was not chosen: health would still be OK for a moment at each, which resets a monitor's timer.

## Test

`a_crash_loop_does_not_pass_for_sound`, `a_crash_loop_is_critical_on_both_nodes`; installed, `simple_crash_loop`.

## Cost

Health stays critical for 30 s after such a loop has ended.
