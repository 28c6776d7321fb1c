# Q44: One node's wrong clock makes `prune` drop the last days

Status: fixed
Found by: an independent tester, in 829a8b69.

## How it showed

A node's clock fell back by five years. `--keep 3d` removed two of the last three days.

## Cause

A backup's period was that of the earlier of the depot's date and its arrival.

## Fix

The rules are applied by the arrival alone, and also as before, and a backup stays if either keeps it. The arrival alone would not do: after a copy to another store, a year's backups have all arrived on one day.

## Cost

A period may keep two backups, if one was under way as it began.

## Test

`a_clock_that_has_fallen_back_costs_none_of_the_last_days`.
