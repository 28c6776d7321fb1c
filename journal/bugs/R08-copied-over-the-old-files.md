# R8: a restore by `cp -a` over the old files is not recognised

Status: fixed
Found by: the review of fd06d48.

## How it showed

A node's whole directory was restored with `cp -a BACKUP/. DIR/`. It started in a cut, and answered with data older than its own acknowledged writes.

## Cause

A copy was known by the inode and birth time of `data/blocks`, which `cp` keeps when the target exists.

## Fix

`data/seal` is an empty file that the node never writes. Its change time is part of the files' identity, so any copy over it shows, and goes on showing until the node has met its peer or an operator accepts.
A tool that skips equal files leaves `blocks` with a modification time from before its change time. A start that finds that touches the seal, before its own writes wipe the trace out.

Comparing the change time of `blocks` with the time of the last commit was rejected: a step of the clock would stop a sound node from selling alone.

Whoever overwrites the memo and the three files of the store one by one, without their times and without the seal, leaves what a rollback of the whole machine leaves. That stays a limit.

## Tests

`a_backup_that_is_copied_over_the_old_files_is_recognised`, `a_backup_that_is_copied_without_its_times_is_recognised` and `a_restore_of_only_the_files_that_differ_is_recognised`, with real processes.

All three fail on fd06d48. The original case now passes.

## Cost

A `chown`, `chmod` or relabelling of a stopped node's files counts as a copy; for a running one, see [N111](N111-a-chown-stops-the-depot-later.md). The next start then reads the store in full, and without the peer it needs one `accept`. A store has one more file.

## Changed tests

`rollbacks.rs` and `a_flipped_bit_in_any_page_of_metadata_is_never_served` stood in for a snapshot with `cp -a`, which is now found out. They now overwrite the three files alone. No assertion changed.
