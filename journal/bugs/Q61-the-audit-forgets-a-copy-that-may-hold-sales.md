# Q61: The audit forgets a copy that may hold sales

Status: fixed
Found by: two independent testers.

## How it showed

The copy's case was open. Once it was released, the audit had no case, and exited 0.

## Cause

Only the nodes' status said that the copy might hold sales. Its entry, `doubt_copy`, begins no case.

## Fix

A `copy` entry follows that `doubt_copy`, and begins the case. Its release closes it, and names who did that. The archive also notes each open case that no log has begun, in `PAIR/opened`.
See [closing-a-case](../closing-a-case.md).

## Tests

`a_copy_that_may_hold_a_sale_is_open_until_it_is_released_by_name_and_is_never_forgotten`.

## Cost

One more entry for such a copy.
