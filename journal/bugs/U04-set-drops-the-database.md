# U4: A repeated `service set` stops the database without a word

Status: fixed
Found by: an operator's trial of 0.3.0, on two guests.

## How it showed

The guide's first `service set`, repeated later, had no `--start`. PostgreSQL stopped, and status said `serving`. A second service could also take a unit of the first, which then needed both mounts.

## Cause

`set` replaced the settings without comparing them with the earlier ones, or with those of other services.

## Fix

It says what changes, and asks before it takes a unit or the address away. `--dry-run` shows the same. It refuses a unit, mount point or address of another service, and health warns where two share one already.

## Test

`only_a_set_that_takes`, `two_services_share_no`; installed, `repeated_set`.

## Cost

A script that removes a unit needs `--yes`.
