# U400: A database sells before systemd calls it started, and loses to a seller that wakes

Status: fixed
Found by: the installed scenario `beside_the_last_runner`, which failed so in its only run since [U73](U73-a-recovery-outweighs-a-quiet-seller.md)'s fix.

## How it shows

The seller is frozen in a cut, and the standby takes over. Debian's PostgreSQL answers tills some seconds before its unit is active. The old seller woke just then,
and within a second the standby's start was called off, although it had confirmed more than five sales. Its version should be kept in the diverged pair; the run ended before the two met.

## Cause

By the two guests' logs, this is the second limit of U73: the standby's writes counted as a recovery, and the sleeper had one in flight. The audit entry with the two counts was not saved.
The standby's runner was 0.3.0's, but this release's would judge alike, since the only unit with the volume open was still starting. So `frozen_in_a_cut` and `suspended_in_a_cut` can meet it too.

## Fix

A start's writes also count while its units hold a connection from another machine. The daemon sees that, so it holds beside 0.3.0's runner too. [The design](../two-sellers.md#sales-before-a-unit-is-up) has the options.

## Test

`sales_to_a_till_count_before_systemd_calls_any_unit_started`, and `a_recovery_does_not_count_beside_connections_that_are_no_tills` for the other side. Installed, `sold_in_a_start` keeps the unit starting, and so does not depend on when the seller wakes. `beside_the_last_runner` is unchanged.

## Cost

Before any unit is up, sales to a client on the same machine, or not by TCP, still do not count. A recovery counts while a unit keeps a till waiting on an accepted connection.
