# W2: An import beside the mount destroys the file system

Status: fixed
Found by: a trial of a depot's restore.

## How it showed

`qemu-img convert` into the node that had the volume mounted exited 0 and corrupted ext4, with no refusal, copy or audit entry.

## Cause

The hold was between the nodes. All clients of one node counted as one.

## Fix

One program holds at a time: see [one-writer](../one-writer.md).

## Tests

Those in `second_writer.rs`, with real clients, `a_second_nbd_client_with_the_holders_command_line_is_refused` and `a_second_host_with_the_holders_certificate_is_refused_but_a_holder_that_has_moved_is_not`. The simulator's oracle checks each opening, and a third of its runs with an exclusive volume have rival programs.

## Changed tests

`a_fence_outlasts_any_number_of_other_clients` and `a_hung_qemu_that_lost_the_hold_reconnects_by_itself_and_can_never_write` had two programs hold at once. The first now forks its crowd, and the second evicts its two clients in turn, as do seven tests in `memo.rs`. The seller in `power.rs` has its two connections from one process.
