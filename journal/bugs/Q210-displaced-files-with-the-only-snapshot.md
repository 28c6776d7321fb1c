# Q210: A node lets go of its deleted files, though they have the only instance of a snapshot

Status: fixed
Found by: an independent tester.

## How it showed

The peer's smaller disk had given a snapshot up. The node's files were deleted under it, it let go of them within seconds, and the snapshot was gone.

## Cause

Such a pair is level, and the node looked only for writes, holes and copies that its peer lacked.

## Fix

It keeps the files until each such snapshot has been released, and says so. **Cost:** none.

## Test

`deleted_files_are_kept_while_they_have_the_only_instance_of_a_snapshot`.
