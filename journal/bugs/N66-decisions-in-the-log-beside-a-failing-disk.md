# N66: the audit log is wrong about a decision that meets a failing disk

Status: fixed
Found by: an independent tester of the operator's commands.

## How it showed

- The loser's disk died at its switch. The winner logged a `resolve`, and a copy, that never came to be.
- The winner's disk hung at a decision, answered again, and was replaced before the pair was level. Its log had that `resolve` twice.
- A `release` met a dead disk, which was then replaced. Only the other node logged it.

That breaks O24 and O25. No data was lost.

## Cause

A loser told of its switch at the next meeting, even if that was only in its memory. Only the winner's store knew which decision it had logged. And a release takes effect in the memo, which goes on without the disk, but its entry waited for the store's commit.

## Fix

A loser tells only of a switch that is durable. The memo knows the last decision that has gone to the log. A release is logged when the memo takes it, and not again if a disk comes back with the copy.

## Tests

The three tests in the simulator's `audit_log.rs` each fail without the fix. The original script for the first case, with real processes, now holds. The tester's matrix of 144 cases was not run again.

That tester also saw a loss reported after a merge whose loser's disk hung, answered and was replaced, with every sale in the volume or a copy. That was reproduced in the simulator, and is left as it is: the merged volume had been served and is gone, so the loser's sales have left the volume without an operator's order.

## Cost

The memo of format 3 has one more field, and each decision saves it once more. Nothing waits for that, so a disk that is lost within that save can still leave the entry twice.
