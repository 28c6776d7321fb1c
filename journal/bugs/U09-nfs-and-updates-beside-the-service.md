# U9: NFS cannot be the service, and an update fails on the standby

Status: fixed
Found by: a test of 0.3.0 against the systems around it, on two guests.

## How it showed

With `--start nfs-server` every start failed: "rpc-svcgssd.service is inactive". `dpkg -i` of PostgreSQL failed on the standby. A part named `gate@north\x2dside.service` was refused.

## Cause

A part that systemd skips was taken for dead. The package starts its unit, and the guard made that an error. `systemctl show` puts a name with a backslash in quotes.

## Fix

A skipped unit fails only if the operator named it. A packaged unit's guard is a condition, and the runner renews old guards. Quoted names are read. See [units](../service-units.md).

## Test

`a_skipped_unit_is_a_failure_only`, `only_a_unit_that_a_package_starts`, `an_escaped_name`; installed, `pulled_in_units`, `package_update`.

## Cost

On the standby, `systemctl start` of a packaged unit exits 0 and does nothing.
