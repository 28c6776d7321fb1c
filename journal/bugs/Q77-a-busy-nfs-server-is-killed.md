# Q77: A busy NFS server is killed as hung

Status: fixed
Found by: an independent tester, on installed guests, in one of two runs.

## How it shows

The server took receipts all the time, its check failed, and after 60 s it was stopped.

## Cause

Work was looked for in processes that are in a member or have a file open. The kernel's `nfsd` threads are neither.

## Fix

Those threads count if a member is an NFS unit. And if no process has a file open on the volume, the device's own reads and writes count, unless the service has optional units.

## Test

`a_writer_that_no_process_shows_is_at_work`.

## Cost

Beside an optional unit, another writer in the kernel is still not seen. The journal's writes cannot be put down to a unit.
