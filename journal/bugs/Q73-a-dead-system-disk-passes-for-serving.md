# Q73: A seller whose system disk has died passes for serving

Status: fixed
Found by: an independent tester, on installed guests.

## How it shows

The seller's root file system died, and then its database. Nothing was sold, and the standby's health was `OK`.

## Cause

A look at the units that could not run `systemctl` counted as a good one.

## Fix

Serving expires 30 s after the units were last seen, whether the look fails or is stuck. After 60 s of failed looks the service moves, if the standby is level. It is not stopped otherwise, since its units may still sell, and could not be started again.

## Test

`units_that_have_not_been_seen`, `a_seller_that_cannot_ask_systemd`; installed, `dead_system_disk`.

## Cost

A sync of the mount that takes 30 s raises `NOT_SERVING` too. A runner that is stuck, and does not fail, only raises the alarm.
