# S2: One EAGAIN fails a sound disk

Status: fixed
Found by: other projects' reports of EAGAIN from io_uring. Here it was injected, and never came by itself.

## How it showed

One write ended in EAGAIN, and the node's disk was `failed` until an `attach`. Alone, it sold nothing.

## Cause

`Job::advance` took every error but EINTR for the disk's.

## Fix

After EAGAIN, ENOMEM or ECANCELED, a read, write or reservation is sent again, up to ten times. The pauses double from 1 ms, and come to a second. Both engines and recovery do so.
A sync is never sent again, since the first may have dropped pages.

## Tests

`a_read_or_write_that_the_kernel_asks_for_again_does_not_fail_the_disk` injects those errors into a real daemon with strace. That cannot reach io_uring, so the ring has a unit test that hands it such a result.
