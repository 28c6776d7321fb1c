# Q206: A killed local TCP client stays fenced until the boot

Status: fixed
Found by: an independent tester.

## How it showed

A client was killed in a long write over loopback. `status` listed it as fenced for good, and every program that daemonizes was refused as its possible fork.

## Cause

A process that ends while its connection is still open counts as outlived by a fork. But over TCP the end of a connection waits behind its unsent data.

## Fix

The node asks the kernel whether any process still has the client's end. **Cost:** none for a write.

## Test

`a_tcp_client_that_is_killed_in_a_long_write_leaves_no_fence`.
