# Q230: Without its ledger, `prune` removes what must stay

Status: fixed
Found by: an independent tester, after the fixes of Q40 to Q50.

## How it showed

The ledger went missing. The next prune removed both sides of a merged divergence, and the last backup before an import by 829a8b69.

## Cause

They were worked out only from a depot's own records, and then kept only in the ledger.

## Fix

A new ledger works them out from the editions too, which carry the claims of removed records. The advice to delete a damaged ledger says what that loses.

## Cost

`check` does not report a missing ledger. A new one does not know what had gone missing, nor that a side which a later record follows had been set aside.

## Test

`joined_backups_stay_without_the_ledger_too`.
