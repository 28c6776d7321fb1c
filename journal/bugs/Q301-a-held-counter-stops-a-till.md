# Q301: `recover` holds back a counter, and its till cannot sell

Status: fixed for a plain counter
Found by: an independent tester.

## How it showed

The loser had numbered its tickets from a row of `counters`, and had written a log file. The SQL brought the sales, but not the counter. That till's next ten sales failed on their key.

## Cause

[Deletes now wait beside any changed file](../recover-deletes.md), and so does an update of a table's last rows, which may be a new row with an old number.

## Fix

An update goes in if it only raises one whole number, in a table that gained and lost no row while another gained some.

**Cost:** a new sale that differs so from the void one whose number it took passes for a counter. A counter's row in which anything else has changed still waits, as does any beside a gap.

## Test

`a_counter_goes_in_with_the_sales_that_it_has_numbered`.

Expected to fail, since [a wider rule](../recover-updates.md) was undone: `a_counter_goes_in_though_more_than_its_count_has_changed`, `a_total_does_not_pass_for_a_counter_while_its_lines_wait`.
