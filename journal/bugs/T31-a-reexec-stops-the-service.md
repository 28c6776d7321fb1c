# T31: `systemctl daemon-reexec` stops the service

Status: fixed
Found by: two independent tests of the installed service.

## How it showed

One cost 8 s of sales, and four moved the service.

## Cause

Any error of `systemctl show` counted as a failed unit. No scenario disturbed systemd.

## Fix

A look that gets no answer finds nothing. Any `systemctl` that has lost systemd is repeated for 20 s.

## Test

Installed, `systemd_reexec`.

## Cost

None.
