# T14: The nightly job backs up a standby that is cut off

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

It exited 0 there, and so never tried the seller.

## Cause

For a new file a flaw was only a warning, and a test demanded that.

## Fix

A running node that refuses backups writes no new file either, without `--salvage`.

## Test

`an_export_is_refused_unless_its_node_knows_that_it_is_current`, and the chain in `nightly.rs`.

## Cost

A job that asks only the standby fails in a cut. The fix caused [T52](T52-a-cut-breaks-the-nightly-chain.md)
and [T59](T59-no-node-gives-backups.md), and left [T55](T55-the-nightly-job-stays-on-a-stopped-standby.md).
