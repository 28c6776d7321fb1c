# Q319: `recover` holds back ordinary sales, seats and counters

Status: fixed by undoing the rule
Found by: an independent tester, before any release had it.

## How it showed

After new fares, a purge of old counters or a nearly full train, the SQL left out hundreds of sales, or left seats free, or the next ten sales failed. [The journal](../recover-updates.md#why-the-second-rule-failed) has the histories.

## Cause

The fix of [Q313](Q313-sold-seats-stay-free.md) held an update back on grounds that ordinary days have too.

## Fix

That rule is undone. Only the last rows of a table whose key is one whole number are suspects, as before [Q302](Q302-four-more-ways-to-put-a-sale-aside.md).

**Cost:** Q317 and Q318 are open again, and so are parts of Q26, Q301, Q302, Q313 and Q314.

## Test

`sales_go_in_though_the_winner_has_loaded_new_fares`, `a_counter_goes_in_though_those_of_earlier_days_were_purged`, `seats_go_in_though_families_have_booked_nearly_all`.
