# K33: Audit entries go with the daemon while the log and the data disk are out

Status: open in part
Found by: a review of the records (N61).

## How it showed

With both out, a `hold --release` took effect. After a kill and a new disk, no log had it, nor a setting from before.

## Cause

The memo carried only resolves and releases.

## Fix

While the disk is out, the memo also carries other decisions and losses, within the same 8 KiB. At first that room held only eight entries, however short. It is now counted in bytes.
Further ones still went with the daemon, since refusing them could keep a depot from selling.

Since 0.4.0 they are refused, in two steps. Settings and the node's own entries may take 6 KiB. The other 2 KiB are for `hold`, `accept` and orders to the service, so no backlog of
other entries can keep a depot from selling. Changes of keys are never refused, since a revocation must not wait.
A second look found that one without room was then never logged: its values were noted as audited all the same. Now they are not, so the next start logs the change, though not who asked.
To refuse at that size beside a working data disk too was weighed. It would stop nightly snapshots within weeks, for entries that are safe on that disk.

## What it cannot do

Entries beyond that room, from before the data disk failed, are on that disk only. That is a choice, and no limit of two nodes: a larger memo or an earlier refusal would end it.
Cuts, and what the node cannot refuse, still go with the daemon once the room is used.

## Test

`decisions_outlast_the_daemon_while_neither_the_log_nor_the_data_disk_can_be_written` failed before.
So did `a_ninth_decision_outlasts_the_daemon_too`. So did `decisions_beyond_the_memos_room_outlast_the_daemon_too`. `with_nowhere_to_log_each_decision_outlasts_the_daemon_or_is_refused` has both refusals, and
`with_nowhere_to_log_each_order_to_the_service_outlasts_the_daemon_or_is_refused` the service's. `a_change_of_keys_that_nothing_could_record_is_logged_at_the_next_start` failed before its fix.

A release goes first in the memo, and seemed able to push an accepted setting out of it. But in two tries, of a copy and of a snapshot, a release was refused while that disk was out.

## Cost

Two more saves of the memo for each decision while the disk is out.

## The test of what is open

`every_entry_that_waits_for_the_log_outlasts_the_data_disk` is expected to fail. Of its 240 entries, 94 were left.
