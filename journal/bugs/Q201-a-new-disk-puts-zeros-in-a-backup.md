# Q201: A new disk during a backup puts zeros in it, and `check` passes

Status: fixed
Found by: an independent tester. In 829a8b69 the same run gave backups that `check` rejected.

## How it showed

After a `promote`, the sender's data disk was replaced while a backup waited for the store. That backup and each later one were called whole, and restored 8 MiB as zeros.

## Cause

The sender reads each of two snapshots where it differs from the other, and took the two sets of blocks to be equal. But a set also has equal blocks that the disk does not share,
and a reading outlasts a change of disk. A block that only the old side named was sent as zeros, and the digest agreed.

## Fix

Each reading keeps a hash of the blocks that it has named. If the two differ, the layer is made again from all of the snapshot, against the sums at the target.

To use only the blocks that both name would need no second reading. But a block missing from one set would then be taken for unchanged, with nothing to show it.

## Cost

Such a backup reads the whole volume, and may send its changes twice.

## Test

`a_backup_is_right_though_its_two_readings_of_changes_name_different_blocks`.
