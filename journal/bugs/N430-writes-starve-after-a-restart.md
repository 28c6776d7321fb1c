# N430: After a restart with a long log, writes starve for seconds

Status: fixed
Found by: `twinvol-bench full --power --cases diverged`, where it passed for a fault of the resync.

## How it shows

A node restarts while its log holds a burst: here 320,000 blocks. Its writes then come to a stand for up to a second at a time, until the sweep has been all the way round. Its peer leaves it as too slow. Nothing is lost.

## Cause

The log's limit follows the recent writes, which only memory knew. So a start found a log of 1.4 GiB with a limit of 8 MiB. It could not grow, and each zone that the sweep freed went straight back to the file system. A trace showed 4 MiB or less left for writes throughout.

The first guess had been the resync's window, and a smaller one changed nothing.

## Fix

A start takes a long log for a burst that has just ended. And a log gives back no room that it would need in order not to count as full, since a slow disk can fall as far behind without a restart.

## Tests

`writes_do_not_wait_for_the_sweep_after_a_restart_with_a_long_log` and `a_log_gives_no_room_back_that_writes_need_while_a_slow_sweep_catches_up`.
