# N64: A sale fails with "no space" while a snapshot is about to make room

Status: fixed
Found by: other seeds of a test in the simulator.

## How it showed

`a_replica_is_given_up_before_a_sale_fails` held only for its own seed. In 52 of 398 runs a sale failed early, some just after the replica had been given up for it.

## Cause

On a full disk the journal had outgrown its reserve while a snapshot was being written. From the refused append until that snapshot replaced the journal, the store said that it had no room. So the node gave up its replica for nothing, and failed the sale.

## Fix

Writes wait for that snapshot, for up to a second, and fail only then or when it is refused too.

## Tests

The store's `writes_wait_for_the_snapshot_that_replaces_a_full_journal_but_not_for_long` fails without the fix. `room::a_replica_is_given_up_however_the_journal_stands_when_the_disk_fills` plays 40 seeds with snapshot frames of 4 KiB.

With the simulator's usual frames of 64 bytes, 21 of those 398 runs still end a little early, at 80 to 99 sales. In the three that were read, it was a snapshot that outgrew the reserve, since each such frame takes 8 KiB. A real node's frames have 256 KiB.

## Cost

On a disk whose snapshot is slow, a write that is going to fail waits for a second first.
