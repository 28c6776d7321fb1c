# N422: A restore to the middle of a long commit leaves a block unreadable

Status: not a bug
Found by: the simulator, seed 600 of `--restores`, with an experimental delay.

## How it shows

A lone node's disk is backed up while a commit of 195 blocks is being written, and is later restored beside the newer memo. The node reports 40 lost blocks, and the oracle called block 2558 a grave failure.

## Cause

The node is right. The backup has the commit's head and the memo knows that commit to be acknowledged, so the 40 blocks that the backup lacks read as errors, and not as older data.
The oracle excused the 20 that were in flight. But the store hands out only four writes of its log at once, and 2558 was the first block of the fifth.

## Fix

The oracle has known of those blocks since 2f065eb1, which was made 16 minutes after that simulator was built.

## Test

`a_disk_that_is_restored_to_the_middle_of_a_commit_reports_what_it_lacks`.
