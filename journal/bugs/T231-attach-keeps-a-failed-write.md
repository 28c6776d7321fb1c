# T231: At `attach`, a torn sector under a failed write costs the older block

Status: fixed
Found by: an independent test of [T5's fix](T05-a-torn-sector-costs-the-older-block.md).

## How it showed

A lone node's disk failed within an overwrite, and left that sector unreadable. After `attach`, the older sale in that block gave EIO on both nodes.

## Cause

A start drops such a commit if the memo shows that it was never answered. `attach` reads no memo, and so always kept it. T5's tests had only starts.

## Fix

`attach` drops it if the log still has the last commit that the node saw durable.

## Test

`a_torn_sector_under_a_failed_write_costs_no_older_sale_at_attach`.

## Cost

None.
