# U541: A sleeper's writes outweigh a takeover's first sales

Status: fixed, with [Q70](Q70-the-seller-with-the-sales-stops.md)
Found by: the installed scenario `suspended_in_a_cut`, in one of its two runs since [U400](U400-a-database-sells-before-it-has-started.md)'s fix.

## How it shows

The standby took over, and confirmed more than five sales, and then its till closed. The suspended seller woke with 17 writes in flight, and the standby made way. The run ended before the two met.

## Cause

Writes are counted, and not sales. The audit entry with the two counts was not saved, so it is not shown that all the standby's sales were counted. In the runs that passed, the standby had 18 to 138 writes, and the sleeper 0 to 44.

## What could mend it

A sleeper's writes after it wakes could count only while a till is connected, as a start's do. But a suspended machine does not know that it has slept.

## Test

Installed, `suspended_in_a_cut` and the other scenarios that freeze a seller, whenever the sleeper has enough to write. None is deterministic, and they are unchanged.
