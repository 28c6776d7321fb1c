# T211: Setting the clock makes the real seller the later one

Status: fixed
Found by: an independent test of the service's fixes, on two guests.

## How it showed

The standby had taken over, cut off from both networks. `timedatectl set-time` put the real seller 45 s ahead. It stopped at the meeting, and 921 of the cut's 922 sales left the live database.

## Cause

[T173](T173-a-suspended-seller-sells-on.md)'s fix took any step of the hardware clock for a suspension.

## Fix

A step counts only if the hardware clock then differs from the system's. A machine's own sleep moves both, and is told by its uptime.

## Test

`a_clock_that_is_set_is_no_outage`. The model's runner has no clocks, and T173 had accepted this as a cost.

## Cost

A suspension is missed if the guest's clock is put right before the daemon hears the runner's next report. Setting a hardware clock that keeps local time still counts as an outage.

## In 0.4.0

No clock decides any more: of two sellers, [the one that has written more](../two-sellers.md) goes on. The code that read the clocks is gone, with its test.
