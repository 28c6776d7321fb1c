# T53: After an import in a cut, `diff` and `resolve` deny the other side's sales

Status: fixed
Found by: an independent test of the fixes to backups and import.

## How it showed

`diff` said that neither side had written, and `resolve` that nothing would be replaced.

## Cause

The fix of T17 voided the marks across an import in two of the three places that judged them. The third, which
starts the comparison, did not start it.

## Why the checks missed it

T17's test looked only at the refusal to merge.

## Fix

All three ask `Session::marks_hold`.

## Test

`after_an_import_in_a_cut_the_other_sides_sales_are_shown_before_they_are_replaced`.

## Cost

Such a `diff` compares the two maps.
