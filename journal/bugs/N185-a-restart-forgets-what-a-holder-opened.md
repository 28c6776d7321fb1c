# N185: After a restart, an earlier client's unanswered write can be taken back under a holder

Status: fixed
Found by: an independent tester of the fix of [N165](N165-a-holder-is-left-on-the-old-volume.md). 4758c70 has it too.

## How it showed

Node a's disk fails under a writer, which dies. Its last write was never answered, and only b has it. A new holder opens on a through b, reads that write, and writes nothing. The link is cut, and a's daemon is restarted on the old disk.
The holder is not fenced, although the volume now lacks a write that it has cached. That happened in 10 of 11 such rounds with real processes. No acknowledged write was lost, but a file system could be left inconsistent.

## Cause

The history names only the node whose clients made a write, so the earlier client's write passes for the holder's own. N165's fix tells them apart by the version on which the holder opened, and kept that only in memory.

## Fix

The memo keeps that version with the hold, until the node's own disk serves it. That costs one more save of the memo when the disk is back, and nothing for a write.

At first the new field was written only when it was set, and any error in reading it gave the default. That hid damage, and no field could have followed it.
Now it is always written, and an older note is read as if it had a zero byte for each field that it lacks (`Grown`). The same goes for a copy's note.

## Test

`a_restart_does_not_hide_that_an_earlier_clients_write_is_taken_back` was expected to fail. `a_holder_is_fenced_if_a_restart_on_the_old_disk_takes_back_a_write_that_it_has_read` has real processes, and fails with 0.1.0.
