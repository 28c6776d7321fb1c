# T212: A minor unit's crash loop makes the real seller the later one

Status: fixed
Found by: an independent test of the service's fixes, on two guests.

## How it showed

The standby had taken over, cut off from both networks. On the real seller a second unit crashed for 30 s, so the service was restarted, with a gap of 14 s. It stopped at the meeting, and 2,508 of the cut's 2,509 sales left the live database.

## Cause

The outage was counted from the unit's first crash, although the database sold on.

## What was tried

`experiments/seniority-beside-a-crashing-unit.patch` counts that time as served, until the service has failed three times. It mended this case on two guests.
But an independent test then saw a healthy node make way for a looping one, which no till could reach. The runner cannot tell which unit sells, so a node whose database crashed stayed the senior too. It was undone.

## Test

`one_restart_for_a_crashing_unit_costs_no_seniority` is expected to fail.

## Cost

None, since nothing was changed.

## In 0.4.0

Of two sellers, [the one that has written more](../two-sellers.md) goes on, unless it has failed three times. `one_restart_for_a_crashing_unit_costs_no_seniority` now passes.
