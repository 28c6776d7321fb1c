# Q62: An appended entry passes every check, and closes a case

Status: fixed
Found by: an independent tester.

## How it showed

Root appended a `settle` to a stopped node's log, dated before the copy's release. `audit` and `fleet audit` both exited 0.

## Cause

One log was enough to end a case, its entries were ordered by their own times, and anything past the store's anchor was adopted.

## Fix

Each log that knows of a case must end it, in the order of its own entries (`fleet/audit/ending.rs`). The daemon knows the log's length, also across a clean stop, and logs `break` if there is more.
See [closing-a-case](../closing-a-case.md). After a crash, or if root removes that note, `audit` on the node still passes an appended entry, but that closes no case.

## Tests

`no_entry_that_is_added_to_one_log_closes_a_case`, `entries_cannot_be_added_unseen_after_a_clean_stop` and `an_entry_that_is_added_under_a_running_daemon_is_found_with_its_next_one`.

## Cost

A copy that was promoted and then released unsettled is now `unexplained`, also in old archives, since only one log has the promotion. So is one that was settled and released beside a peer that never heard of the settlement.
