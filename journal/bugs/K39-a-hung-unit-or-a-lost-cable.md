# K39: The service does not notice a hung unit, or leave a seller without its cable

Status: open in part, as [a lesser bug](../../testing/limits.md#lesser-open-bugs)
Found by: the records of 0.2.0.

## How it showed

A seller whose card had no link raised an alarm, and kept the service. A unit that hangs raises none.

## Cause

The seller did not know whether the standby had a cable. A unit that is idle and one that hangs look alike to systemd.

## Fix

The standby tells what it finds at the address. Once the seller has had no link for `--takeover`, and the standby has had one all that time, the seller asks for an ordinary move. A hung unit needs `WatchdogSec=`, or [`--check`](../service-checks.md).
A unit that spun passed for busy even then. It is now restarted after ten minutes in which its check has failed, and it has neither moved a byte nor waited for a disk.

## Test

`the_service_leaves_a_seller_that_has_lost`, `a_seller_without_the_tills_network_stays`, `a_switch_that_comes_back`, `a_unit_that_spins`; installed, `lost_carrier`, `checked_unit`, and `hung_unit`, which has no check and expects no alarm.

## Cost

A move needs a level pair, and a standby with this release's runner. A database that computes in memory for ten minutes, writes nothing and fails its check is killed.
