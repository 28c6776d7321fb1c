# N92: `export --overwrite` replaces the only image of writes that are out of reach

Status: fixed
Found by: an independent tester of the operator's tools.

## How it showed

A node sold in a cut, its nightly image had those sales, and it died in the resync. The other node said `WRITES_OUT_OF_REACH`, and sold on. Its next export replaced that image, and exited 0.

## Cause

`export` refused on a node that is behind, but one that has written since is only possibly behind. The loss is not recorded until a new disk is met.

## Fix

A running node also replaces no file during `WRITES_OUT_OF_REACH`, as a stopped one never did.

## Tests

`no_backup_is_replaced_while_lost_sales_are_out_of_reach_and_the_depot_sells_on` fails without the fix, and the original case passes.

## Cost

A nightly `export --overwrite` fails until the other node is back, or somebody has run `accept`.
