# T12: An increment that is cut short restores as the day before

Status: fixed
Found by: an independent test of backups with stock tools.

## How it showed

`qemu-img convert` exited 0 on such a file.

## Cause

QEMU needed nothing from the end of the file. The tests restored only whole ones.

## Fix

`export/qcow2.rs` lays the file out so that QEMU refuses it without its end.

## Test

`an_increment_that_is_cut_short_does_not_restore`.

## Cost

One more cluster in each increment. Those that 0.2.0 wrote still restore when they are cut short. The fix
caused [T58](T58-the-old-guard-misses-new-increments.md).
