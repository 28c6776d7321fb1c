# T26: A restart makes the wrong seller stop (N475)

Status: fixed
Found by: an independent test of the installed service, and seed 950001576 of its schedules.

## How it showed

The link returned during a restart of the real seller's daemon, and that seller was stopped. The live database lacked 864 of 1,089 sales. In the seed, a second restart made a seller forget its long outage.

## Cause

A bid ranks an attached device first, and was fixed before the device could reconnect. The judge excused any detached seller. The outage was only in memory.

## Fix

A seller without its device waits 4 s before it bids. It sells nothing meanwhile. Ranking by time alone would let a seller whose device never returns stop the one that works. The record keeps the outage.

## Test

`a_restart_of_its_daemon_just_as_two_sellers_meet`, `a_second_restart_does_not_make_a_seller_forget`, and the judge of the schedules.

## Cost

Both can have the address for 4 s longer.
