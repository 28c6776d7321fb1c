# Q240: The audit is clean while sales are on a dead disk

Status: fixed
Found by: an independent tester.

## How it showed

A node sold in a cut, its disk died, and the link returned. Its peer was critical with `WRITES_OUT_OF_REACH`, but `fleet audit` had no case and exited 0.

## Cause

The audit looked only at recorded losses. These writes become one only when a new disk is attached, or somebody accepts.

## Fix

That alarm keeps a `possible_loss` case open (`fleet/audit/matters.rs`). The archive does not remember it: either the disk comes back, or the logs get a `loss`.

## Test

`sales_on_a_dead_disk_are_an_open_case_until_the_disk_is_back`.

## Cost

An audit also exits 1 during a cut that has interrupted a resync.
