# U501: A resync overlooks a long queue of writes

Status: fixed
Found by: reading, after [a trace](../fetch-tail.md#what-a-slower-pace-would-buy) in which the bound rose to 98 ms and the window to 153 lots.

## How it showed

While the writes queued for a starved event loop, the resync sped up.

## Cause

Only the latest write's end said whether there was a long queue. A starved loop ends all its writes in one turn, and the last of those has nobody behind it. So the queue's delay passed for the usual.

## Fix

Any write of an epoch can show a long queue. And [the bound has a ceiling](../lulls.md#the-rule).

## Test

`a_long_queue_is_seen_though_its_writes_all_end_in_one_turn`. The old pacer goes to its widest window there. The trace itself was not reproduced on real daemons.
