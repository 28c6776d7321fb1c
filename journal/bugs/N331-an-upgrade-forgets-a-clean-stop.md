# N331: an upgrade forgets a clean stop, so a cold backup passes for a restore

Status: fixed
Found by: reading the start, while writing the conversion.

## How it showed

Both nodes of e75a101d are stopped, backed up with `tar --atime-preserve`, and upgraded. Both take their files for copies, as in [W8](W08-a-cold-backup-passes-for-a-restore.md).

## Cause

The file `stopped` describes each of the store's files. That commit had three, and the start compared them with six. A conversion that found no room had also removed `stopped` by then.

## Fix

A note of three files is held against `blocks` and the memo alone, since a conversion writes to the other files long before it ends. It is removed only after the conversion.

## Tests

`the_clean_stop_of_an_older_store_still_counts_after_a_conversion_that_found_no_room`, and `testing/upgrade-steps backed-up` with that commit's own binary.
