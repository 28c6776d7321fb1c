# U74: Under `hidepid`, a fenced `nbd-client` keeps the service from starting

Status: open
Found by: a trial on two guests, with `ProtectProc=invisible` on the daemon. The package does not set that.

## How it shows

With the service stopped, an `nbd-client` had the volume, and `hold --take` fenced it. Its device was then detached. `service start` failed on that node with "This process may share a fenced one's cache". Without `hidepid` it succeeded.

## Cause

The fence of an `nbd-client` lasts until the boot or `hold --unfence`, and stops forks. Under `hidepid` every process counts as a fork, and the runner has no ticket. Whether a fence of the runner's own device does the same was not tried.

## Test

`a_fenced_nbd_client_keeps_no_hidden_process_out` is expected to fail.
