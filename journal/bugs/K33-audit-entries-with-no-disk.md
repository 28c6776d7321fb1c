# K33: Audit entries go with the daemon while the log and the data disk are out

Status: open in part
Found by: a review of the records (N61).

## How it showed

With both out, a `hold --release` took effect. After a kill and a new disk, no log had it, nor a setting from before.

## Cause

The memo carried only resolves and releases.

## Fix

While the disk is out, the memo also carries other decisions and losses, within the same bound of eight entries of 1 KiB.
Further ones, and cuts, still go with the daemon. Refusing a ninth decision could keep a depot from selling.

## Test

`decisions_outlast_the_daemon_while_neither_the_log_nor_the_data_disk_can_be_written` failed before.
`a_ninth_decision_outlasts_the_daemon_too` is expected to fail.

## Cost

Two more saves of the memo for each decision while the disk is out.
