# U73: A takeover's recovery can outweigh a quiet seller's sales

Status: fixed
Found by: the design of [the rule for two sellers](../two-sellers.md), and shown in the simulator.

## How it shows

Both networks are cut, and the standby takes over. The tills' network returns while that start is under way. The first seller has made a few sales, and stops for a rival that has made none. 0.3.0 would have kept it. Its sales leave the live volume, and are kept in its version of the diverged pair.

The recovery also counted for good if that start failed, or if the daemon restarted during it. And sales that were made during a start which then succeeded did not count.

## Cause

The daemon knew only that a start was under way, and not whether any unit could sell yet. So it counted all of it, and took all of it off at the end.

## Fix

During a start the runner reports whether a unit is up that may be the writer. Until then the record keeps the count still, through failures and restarts. Nothing is taken off later. [The design](../two-sellers.md#a-takeovers-recovery) has the options.

## Test

`a_quiet_seller_outlasts_a_takeover`, `a_recovery_does_not_count`, `sales_during_a_start`, `a_start_may_sell_once`; installed, `quiet_seller`. `frozen_in_two_cuts` [has changed](../changed-tests/0.4.0-recovery.md).

## Cost

Two pairs of runs still look alike, and are a limit. The first seller has made one sale in each, and the other node writes 100 times.

- A unit of that node is up, and has the volume open. In one run the writes are housekeeping, or the recovery of a database that systemd calls started at once. In the other they are sales. The second node goes on.
- Only a unit that is still starting has the volume open. In one run it recovers. In the other it sells, and its `ExecStartPost=` hangs. The first node goes on. Since [U400](U400-a-database-sells-before-it-has-started.md), that needs a till on the same machine.

The units' states, their open files and the writes are the same within each pair. `a_seller_that_is_outwritten` shows that the loser's version stays.

The runner looks every 250 ms, so the count can begin that much early or late. With 0.3.0's runner, only a connected till makes a start count.
