# Q301: `recover` holds back a counter, and its till cannot sell

Status: fixed, but for a counter that nothing shows to be one
Found by: an independent tester.

## How it showed

The loser had numbered its tickets from a row of `counters`, and had written a log file. The SQL brought the sales, but not the counter. That till's next ten sales failed on their key.

## Cause

[Deletes now wait beside any changed file](../recover-deletes.md), and so does an update of a table's last rows, which may be a new row with an old number.

## Fix

An update goes in if it raises a whole number, in a table that gained and lost no row while another gained some, and:

- nothing else in its row has changed, it rose by at most twice the count of new rows, and not all of three or more rows rose alike; or
- the table has at most 256 rows, and the update has passed a run of numbers in the new rows' unique values, or [ends one that began again](Q314-a-days-counter-waits.md). Then a time or a total may have changed too.

At first any one number that rose was enough. A sale's total then went in while its lines waited, and the next day's sales could pass for counters.

**Cost:** a new sale that differs so from the void one whose key it took passes for a counter. A counter that shows neither sign still waits.

## Test

`a_counter_goes_in_with_the_sales_that_it_has_numbered`, `a_counter_goes_in_though_more_than_its_count_has_changed`, `a_total_does_not_pass_for_a_counter_while_its_lines_wait`.
