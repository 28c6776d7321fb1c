# U13: The runbook's list of missing sales has false rows, and lacks deletions

Status: fixed
Found by: following the runbook as an operator.

## How it showed

The loser sold 200 tickets, refunded 5 and voided 1. The runbook listed 225 rows. Twenty were sales that the winner had refunded, and the void was missing.

## Cause

It compared two versions, which cannot show who changed a row.

## Why the checks missed it

In every test, both sides only inserted rows.

## Fix

`twinvol recover` compares both sides with [their base](../base.md). [Recovering sales](../recover.md) has the design.

## Tests

`the_list_has_the_losers_206_changes`, which also gets the old 225 with `--without-base`, and the database drill's scenario `recover`.

## Cost

A copy without a base still gets only the inexact list, which now says so.
