# T172: One crash of a unit makes a seller the later one

Status: fixed
Found by: an independent test of the service, on two guests.

## How it showed

The standby was cut off from both networks, and took over. The real seller's database crashed once, and was back in 11 s. At the meeting the real seller stopped, and the live database lacked 1,281 of 1,289 sales. They stayed in its diverged volume.

## Cause

Each start began a new count of seniority. The judge counted in the same way.

## Fix

A start takes over the count of the last run, if this node served last and the break is shorter than `--takeover`. The record keeps that.

Bidding with the time served apart would let a seller win that had been dead through a takeover.

## Test

`a_short_restart_of_the_service`, and the judge of the schedules.

## Cost

None. The count still begins anew if the daemon ends during the break, as at a boot, since its length is then unknown. A seller that is down at the very meeting stays down.
