# T78: Some settings and decisions never reach the audit log

Status: fixed
Found by: a review of the documents (C22), and of the code for K33.

## How it showed

A `set` or `trust` on a stopped node was in no log. Nor was a `set` while the data disk was out, although it exited 0.

## Cause

Changes were found by comparing with what the daemon had in memory. With the disk out, the entry waited for a commit that
never came, and was dropped. The same went for `accept --backups` and the steps of the service.

## Why the checks missed it

The simulator changes no settings, and the real tests looked only at a running node with a sound disk.

## Fix

The file `audited` has the settings as the log knows them, and a start logs what differs. The log skips such an entry if it
has that value already, which covers a crash between the two. What needs no data disk waits for no commit while that is out.

## What else was considered

In the store, those settings would go back with a restored disk.

## Test

`a_change_while_the_daemon_is_stopped_is_audited_once_at_its_next_start`,
`a_setting_that_is_changed_while_the_data_disk_is_out_is_logged`. Both failed before.

## Cost

One more small file, and two syncs for each change. An entry made at a start has no asker.

## What an independent test of the fix found

A change on a node that had last run 0.2.0 was not logged, and its undoing passed for a repeat. The command now notes the
settings first, and a repeat needs the same old value too.
