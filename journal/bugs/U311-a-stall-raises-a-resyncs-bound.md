# U311: One stall raises a resync's bound for good

Status: fixed
Found by: tracing the pacer in a lived-in cycle, on an idle machine.

## How it showed

The disk stalled for 0.1 s before the cut. The resync then allowed a write 11.7 ms in place of 6, widened its window to 140 lots in place of 8, and p99 was 27.7 ms in place of 7.3.

## Cause

The usual latency is learnt only while next to no resync is under way. With a high bound the resync never slows that far again, and itself keeps the writes slow.

## Fix

The usual is at most a third above the median of the last epochs, which is followed at any pace. That falls as soon as the stall is over, while the window is still small.

## Tests

`a_disk_that_was_slow_for_a_moment_is_not_kept_so_by_the_resync` failed before.
