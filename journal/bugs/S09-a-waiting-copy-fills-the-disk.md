# S9: A copy that waits for the auditor fills both disks

Status: fixed in part; the rest is [a limit of room](../../docs/sizing.md#disk)
Found by: an operator's trial, with disks half as large again as the volume.

## How it showed

A copy of one sale grew with each overwrite, until mirroring stopped. The runbook had said that it could wait, and nothing showed its cost.

## Cause

`copies` gave only the blocks that the loser wrote. `SPACE_LOW` came at the last tenth of the disk.

## Fix

`copies`, health, the metrics and the fleet show what each copy pins, and `copies` gives the warning too. `COPY_OUTGROWS_DISK` warns as soon as the rest of the volume would not fit, with the way out, and with the time left once there is a rate.
A copy that is left all the same still fills the disk, since it is never given up on both nodes. The node whose name sorts first keeps the copy and stops mirroring, and the other keeps the volume. If the first is the seller, a cut then stops its sales.
Letting the loser keep the copy would spare the seller. That was not built, since a store may already have given its part up by the old rule, and both nodes would then lack it.

Handing the copy over to the node with room, or else to the standby, was built (`experiments/copy-custody.patch`). The seller then sold through the cut, but a rollback could leave the copy whole on neither node ([N490](N490-a-rolled-back-keeper-gives-up-its-copy.md)), so it was taken out.

## What is left

Both disks are full, and the link is cut. In one run only `a` is asked for sales, in another only `b`, and in a third both. Each node cannot tell its own run from the third. If each sold on in its own, both would in the third, and neither would keep the copy.
So one of them must refuse sales. Which one could be chosen better than by name.
[K9](K09-a-copy-stops-sales-in-a-cut.md) has what was tried since.

## Tests

`a_copy_that_can_fill_the_disk_is_warned_of_before_it_has_grown`, with real processes. `a_waiting_copy_stops_no_sale_in_a_cut` is expected to fail.
