# N175: `init` removes the memo beside an empty data disk, and a loss goes unreported

Status: fixed
Found by: an independent tester of the fix of N166.

## How it showed

Node b sold alone in a cut. Its data disk was then replaced, and its `twinvol.toml` was missing. `serve` advised `init`, which exited 0 and removed the memo, the only record of those sales.
Both nodes were then `connected` and healthy, and 10 acknowledged blocks were gone. With the settings put back instead, both said `WRITES_LOST`. 4758c70 does the same.

## Cause

`Directory::init` refused a memo only if there was a store beside it. It took any other for a leftover.

## Fix

`init` refuses whenever there is a memo, and removes nothing. Only the daemon makes a memo, so an `init` that was cut short can still be run again.
The refusal leads to the runbook's "The settings are lost". `init` has never touched the audit log, and a node that is made again appends to one that was left.

## Tests

Both are in `guide.rs`, and use real processes. `init_keeps_a_memo_beside_an_empty_data_disk_and_the_loss_is_reported` fails without the fix.
`a_node_that_is_made_again_goes_on_with_an_audit_log_that_was_left` passed before it too.

## Cost

To use a directory for a different node, it is no longer enough to remove the settings and the data. The operator must move the memo away too, as the runbook says.
