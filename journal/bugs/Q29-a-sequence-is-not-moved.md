# Q29: sales fail after `recover`'s SQL, on a sequence that was not moved

Status: fixed
Found by: an independent tester, before any release had it.

## How it showed

After 50 sales were put back, the next 50 failed on a duplicate key, if the application, a domain or a trigger called the sequence.

## Cause

Only a sequence that was a column's whole default was known.

## Fix

Every sequence that the loser used is moved to its last number, under a lock that also makes sessions forget their cached numbers. So is `sqlite_sequence`.

## Test

`every_sequence_that_the_loser_used_goes_on_from_there`

## Cost

More numbers are skipped. A stock of numbers that the application itself keeps is out of reach.
