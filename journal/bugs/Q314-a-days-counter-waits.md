# Q314: `recover` holds back a day's counter, and its till cannot sell

Status: fixed
Found by: an independent tester, before any release had it.

## How it showed

The tickets were numbered from 1 each day, and the cut spanned midnight. Or a clerk had signed on at another till. The counter waited, and the next ten sales failed.

## Cause

[Every update was a suspect](Q313-sold-seats-stay-free.md). [A counter](Q301-a-held-counter-stops-a-till.md) had to rise, and so did every other updated row of its table.

## Fix

Few counters are suspects now. Each of those is judged alone, and may also end a run of new numbers that begins at 0 or 1.

**Cost:** one more way for a new sale to pass for a counter.

## Test

`a_counter_goes_in_though_it_began_again_or_a_clerk_signed_on_beside_it`.
