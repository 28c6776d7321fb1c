# N162: After a promote, a new data disk beside a node that was down is reported as a loss

Status: fixed
Found by: an independent tester of the operators' commands.

## How it showed

An operator promoted a copy on b, so the pair was diverged, with every version on both disks. Node a was stopped, and b's data disk was replaced; its memo stayed. When a returned, both reported the loss of an unknown amount of b's writes. Nothing had gone.

## Cause

A node that has been down takes its peer for a restored machine if that knows nothing of a version which it once had ([N10](N10-a-restored-server-beside-a-node-that-was-down.md)). After a promotion the stamp no longer names the old volume; only the copy that keeps it does. The hello listed the copies of the data disk, which was blank, and not those of the memo.

## Fix

The hello also names the writes of the copies that the memo lists. A version that those provably contain is no sign of a restore. The node's own check of itself already counted them.

This hides no loss that would otherwise be found. The memo is believed only as far as the same machine would be with its data disk in place. A write that the peer has seen beyond those copies and the stamp still shows a restore, and writes that only the stamp names are still a loss.

## Tests

`a_new_data_disk_after_a_promote_is_no_loss_beside_a_node_that_was_down` failed without the fix. `a_sale_that_went_with_a_data_disk_after_a_promote_is_a_loss` and `a_machine_that_goes_back_to_just_after_the_promote_is_a_loss` hold the alarm in place, and pass with and without it.

## Cost

The hello of protocol 16, which is not released yet, has one more field.
