# Q373: The audit is clean beside a dead, old or empty disk

Status: fixed
Found by: an independent tester, after the fix of Q240.

## How it showed

`fleet audit` had no case and exited 0 after a diverged pair's disk had died, after a disk with lone sales had gone in a cut that lasted, and with both data disks empty.

## Cause

A loss is logged only when two disks meet. Until then the audit heeded one alarm, which the peer raises only if it has heard of the writes.

## Fix

The `possible_loss` case of [Q240](Q240-the-audit-is-clean-while-sales-are-on-a-dead-disk.md) is also open while an old or empty disk has no peer to serve through, while a disk is out of service in a cut,
and while one is out of service beside a replica that has writes of its own (`fleet/audit/matters.rs`).

## Cost

An audit also exits 1 beside a dead disk in a cut if that had nothing of its own. A dead disk beside a level peer on a sound link is no case.

## Test

`sales_on_a_disk_that_dies_in_a_cut_are_an_open_case_while_the_cut_lasts`, `a_diverged_pair_whose_disk_dies_is_still_an_open_case`, `two_empty_disks_are_an_open_case`
