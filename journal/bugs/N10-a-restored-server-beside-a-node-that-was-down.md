# N10: a server that is restored beside a peer that was down loses the day's sales in silence

Status: fixed
Found by: an independent tester of the operator's tools.

## How it showed

Server b died, and a sold alone all day and was then lost. b came back, and a was rebuilt from last night's backup of its directory. Both were healthy, and the day's sales were gone.

## Cause

A node that had been down reported a loss only if its peer's machine was new.

## Fix

It also does if the peer lacks writes that the two once had, and the peer's memo does not know that (`restored_machine`). That holds whether the peer's data disk is restored too, older, or new.

A machine that is rolled back in place, with all that the two ever shared, still raises nothing; for copied files, see [N91](N91-a-server-copied-back-beside-a-node-that-was-down.md). In one run that machine sells after its backup and is restored, and in the other it is switched off then. Every disk has the same bytes, and the second needs no operator.

## Tests

`a_restored_server_beside_a_node_that_was_down_is_a_loss` was seen to fail without the fix, as were `a_restored_memo_beside_a_new_data_disk_is_a_loss` and `a_loss_that_was_accepted_long_ago_does_not_explain_a_restored_server`. The original case passes.
`a_restored_data_disk_beside_a_node_that_was_down_is_no_loss_if_its_memo_misses_nothing` and `a_promotion_whose_copy_is_released_does_not_pass_for_a_restored_server` guard against false alarms.

## Cost

Such a restore needs an `accept`, even if nothing was sold meanwhile. So may a replaced data disk, if both nodes crashed within a second of a write, since the memo then lags as a restored one would.

## Attempts that failed

At first a promotion whose copy had been released passed for a restore. The simulator found that.
An independent tester then found that it missed a restored memo beside an empty or older data disk, and that any deep enough loss from the past silenced it.

## Changed tests

`a_backup_does_not_bring_back_a_released_copy` restores a whole machine beside a peer that has restarted. It now wants exactly that one loss, of unknown size, accepts it, and then checks all that it did.
