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

In `testing/incidents/backups.rs`, and `testing/open-bugs/fixed.txt`.
