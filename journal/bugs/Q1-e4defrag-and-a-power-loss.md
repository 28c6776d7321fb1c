# Q1: `e4defrag` and a power loss take confirmed sales from both disks

Status: fixed, but for a limit
Found by: an independent tester, on 829a8b69.

## How it showed

`e4defrag` moved a running node's `data/log`. Forty sales followed, and then the power failed. All 40 blocks gave EIO for good. With both nodes defragmented, so did mirrored sales.

## Cause

After ext4 has moved a file's blocks, a sync of its data alone does not wait for the journal's record of the move. The power loss gave the file its old blocks back.
`e4defrag` skips a file with an `fcntl` lock, but the store had only a `flock`.

## Fix

A running node has a shared OFD lock on each of the store's files, on the memo and on its stamp (`host/src/disk/pin.rs`). A shared one is enough, and stops no backup.
A start also ends with a full sync, which waits for the journal, so a move from just before the start is durable too.

`e4defrag` looks for the lock only as it begins a file, which it keeps open for writing. So on ext4 a start locks each of the store's files first, and then waits until no process has it open for writing.
The kernel shows that by refusing a lease. After 30 s the start fails, and systemd tries again.

A full sync for each commit would do as well, at the price of a commit of the journal for each write.

## What is left

A start does not wait for a move of the memo, since sales go on without that disk. That is one small file, and its stamp shows if a power loss takes it back. A program that moves blocks without looking for locks is not stopped either.
An online `resize2fs`, LVM and dm-crypt were not tried.

## Test

`sales_outlast_e4defrag_and_a_power_loss`, and `a_start_waits_while_one_of_its_files_may_be_being_moved`, which holds a file open as `e4defrag` does.

## Cost

Nothing for a write, and one sync for a start. Any program that keeps one of the store's files open for writing keeps the node from starting.
