# Q314: `recover` holds back a day's counter, and its till cannot sell

Status: fixed, but for the last rows of a table whose key is one whole number
Found by: an independent tester, before any release had it.

## How it showed

The tickets were numbered from 1 each day, and the cut spanned midnight. Or a clerk had signed on at another till. The counter waited, and the next ten sales failed.

## Cause

[Every update was a suspect](Q313-sold-seats-stay-free.md). [A counter](Q301-a-held-counter-stops-a-till.md) had to rise, and so did every other updated row of its table.

## Fix

That suspicion is [undone](Q319-ordinary-updates-wait.md). Among those last rows only a plain counter goes in, as before.

## Test

`a_counter_goes_in_though_it_began_again_or_a_clerk_signed_on_beside_it`.

Expected to fail: `a_counter_that_began_again_goes_in_though_its_key_is_one_number`.
