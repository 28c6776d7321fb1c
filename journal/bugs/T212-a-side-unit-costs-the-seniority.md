# T212: A minor unit's crash loop makes the real seller the later one

Status: fixed
Found by: an independent test of the service's fixes, on two guests.

## How it showed

The standby had taken over, cut off from both networks. On the real seller a second unit crashed for 30 s, so the service was restarted, with a gap of 14 s. It stopped at the meeting, and 2,508 of the cut's 2,509 sales left the live database.

## Cause

The outage was counted from the unit's first crash, although the database sold on.

## Fix

That time counts as served, until the service has failed three times. Without that limit, a node whose only unit crashes for hours could beat the one that sells.

## Test

`a_unit_that_keeps_crashing_costs_the_seniority`. The judge had the same mistake.

## Cost

For three tries, a node whose database is the crashing unit stays the senior. After them it is the later one, whichever unit crashes.
