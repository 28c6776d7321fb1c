# Q60: The audit leaves out sales that no disk can read

Status: fixed
Found by: an independent tester.

## How it showed

A block of the volume or of a copy was bad on both disks. Neither log had an entry, and `fleet audit` exited 0, even during `BLOCKS_LOST`.

## Cause

`lost` was logged only at a switch, and the audit did not look at the alarm.

## Fix

A node logs `lost` when its peer cannot give it such a block, and when it cannot give one to its peer, so both logs have it. So does the release of a copy whose holes no entry has yet.
A note in the store counts the holes that are logged, so that no retry or restart repeats them (`versions/unreadable.rs`). The alarm keeps a case open, and the archive remembers that.

## Tests

`a_sale_that_neither_disk_can_read_is_in_both_logs_once_and_stays_a_case`, `a_copy_with_an_unreadable_sale_is_a_case_although_it_was_settled` and `the_archive_remembers_an_open_case_that_no_log_has`.

## Cost

One more note in the store, which earlier releases ignore. A hole on a lone node that an audit sees needs `--accept`, even if the peer mends it later.

## Found by the test of this fix

[Q240](Q240-the-audit-is-clean-while-sales-are-on-a-dead-disk.md), [Q241](Q241-a-hole-in-a-copy-in-flight-is-not-on-record.md) and [Q242](Q242-a-lone-sale-that-goes-bad-leaves-no-entry.md).
