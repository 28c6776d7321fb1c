# Q4: A sale that a rollback sets aside is released in bulk

Status: fixed
Found by: a review.

## How it showed

A machine went back to a snapshot in which a write was in flight. It had acknowledged that write afterwards. The sale ended in a copy of writes in flight, which the runbook's `fleet release --in-flight` destroys unseen.

## Cause

Such a copy was marked only if both nodes had been down with a trailing memo. But any start may follow a rollback, and the bytes are those of a crash.

## Fix

The copy has `may_hold_sales` if either node was down before the meeting, or if its writes were in doubt at a start (`versions/blackout.rs`). No bulk release takes it, unless somebody has settled it.
It is not `unsettled`, since single blocks have no database to recover. The oracle lets an acknowledged write go only with the release of a marked copy.

## Tests

`a_copy_may_hold_sales_if_either_node_was_down`, `a_rollback_that_passes_for_a_crash_leaves_the_last_sale_in_a_copy` and `a_copy_from_a_blackout_may_hold_sales_and_no_bulk_release_takes_it`.

## Cost

Each crash or power loss that leaves such a copy needs a release by name, and `fleet audit` exits 1 until then. A write pays nothing. A node of an earlier release does not mark the copies that it makes.

## Beside release 0.3.0

That release lists a marked copy without its mark, and the fleet went by the first node's report. It now prefers the marked one, which has no test yet.
If only the older node answers, a bulk release still takes the copy.
