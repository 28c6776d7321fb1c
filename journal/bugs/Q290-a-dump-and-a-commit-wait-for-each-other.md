# Q290: On a full disk, a dump and a commit wait for each other

Status: fixed
Found by: `breaking_any_rule_of_the_paged_store_fails_the_model`, once the fix of [Q2](Q2-a-stretch-of-older-bytes.md) had changed the course of one seed.

## How it showed

The disk was full, and for a while refused even writes to reserved space. Afterwards the store took no write, although the other checkpoint's file had room for a dump.

## Cause

While dumps were refused, the journal filled its file, and then the log its zones. The open batch could not close until a checkpoint had let zones go. But a dump began only beside an empty batch.

## Fix

While dumps are refused, the store keeps the contents as of its last commit. If the journal is refused too, a dump may begin from those.

By reading, a batch that is stuck before the first dump is refused still has no such contents. No run has shown that.

## Test

`a_full_disk_does_not_leave_the_next_commit_and_the_next_dump_waiting_for_each_other`.

## Cost

One clone of the contents for each commit, only while dumps are refused.
