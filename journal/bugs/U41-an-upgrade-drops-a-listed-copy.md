# U41: After a return to 0.3.0, the next upgrade drops a copy that nobody has released

Status: fixed
Found by: reading `versions/former.rs`, and then with real daemons. No release had it.

## How it showed

A node with a former replica went back to 0.3.0, which listed that as a partial copy on both nodes. The whole copy then arrived.
At the next upgrade the partial one counted as a former replica again, and went at once, with no entry in the audit log.
It came back from the peer. If the peer's disk was new, both nodes reported 4,096 blocks as lost, which the whole copy had.

## Fix

A start lists each former replica that its memo has noted as a copy. Only `release` then removes it.

## Test

`a_copy_that_the_last_release_has_listed_outlasts_the_next_upgrade`, in `make test-rolling`, failed before.
