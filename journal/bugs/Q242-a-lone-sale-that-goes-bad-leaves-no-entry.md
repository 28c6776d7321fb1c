# Q242: A lone sale that goes bad in a cut leaves no entry

Status: fixed
Found by: an independent tester.

## How it showed

In a cut, a sale went bad on the only disk that had it. The operator wrote the block again before the link returned. No log had an entry, and `fleet audit` exited 0.

## Cause

A node logged `lost` only after it had asked its peer in vain.

## Fix

The peer cannot have a write that it has yet to hear of. So a node that cannot read such a block logs `lost` at once (`versions/unreadable.rs`).
By [Q60](Q60-the-audit-leaves-out-unreadable-sales.md)'s rule against floods, a further hole waits for the next pass over the holes, and so does one that a start finds.
So a write over any hole first logs those that wait, if one of them is such a sale.
The entry may be in that node's log only. One log is enough to open a case.

## Test

`a_lone_sale_that_goes_bad_is_logged_although_it_is_written_over_in_the_cut`, `a_second_lone_sale_that_goes_bad_is_logged_although_one_is_written_over_at_once`.

## Cost

The entry stays, and needs `--accept`, even if a later read succeeds, or if the write was in flight at the cut and the peer has it after all.
