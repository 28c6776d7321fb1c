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

It is run by `testing/open-bugs/fixed.txt`; `make test` has no test of its own for it yet.
