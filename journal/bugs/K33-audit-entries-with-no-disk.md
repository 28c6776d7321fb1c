# K33: Audit entries go with the daemon while the log and the data disk are out

Status: open in part
Found by: a review of the records (N61).

## How it showed

With both out, a `hold --release` took effect. After a kill and a new disk, no log had it, nor a setting from before.

## Cause

The memo carried only resolves and releases.

## Fix

While the disk is out, the memo also carries other decisions and losses, within the same 8 KiB. At first that room held only eight entries, however short. It is now counted in bytes.
Further ones, and cuts, still go with the daemon. More room needs another format of the memo's file. Refusing a further decision could keep a depot from selling.

## Test

`decisions_outlast_the_daemon_while_neither_the_log_nor_the_data_disk_can_be_written` failed before.
So did `a_ninth_decision_outlasts_the_daemon_too`. `decisions_beyond_the_memos_room_outlast_the_daemon_too` is expected to fail.

## Cost

Two more saves of the memo for each decision while the disk is out.
