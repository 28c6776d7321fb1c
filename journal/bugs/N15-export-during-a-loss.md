# N15: during a loss, `export --overwrite` replaces the only image that has the lost sales

Status: fixed
Found by: an independent tester, while trying to break the fix of L11.

## How it showed

A node sold in a cut, and its nightly export had those sales. Its disk died and was replaced. With `WRITES_LOST` on both nodes, the next export replaced that image, and exited 0.

## Cause

`export` looked at whether the node was current, which it was, and not at its losses.

## Fix

Until a loss is accepted, a running node warns and replaces no file, and a stopped node exports nothing, unless `--salvage` is given. The runbook says to put the latest image aside before `accept`.

## Tests

`no_backup_is_replaced_while_it_may_have_the_sales_that_are_reported_lost`, which fails without the fix. The original case passes.

## Cost

A nightly `export --overwrite` fails until somebody has accepted the loss.
