# U74: Under `hidepid`, a fenced `nbd-client` keeps the service from starting

Status: fixed
Found by: a trial on two guests, with `ProtectProc=invisible` on the daemon. The package does not set that.

## How it shows

With the service stopped, an `nbd-client` had the volume, and `hold --take` fenced it. Its device was then detached. `service start` failed on that node with "This process may share a fenced one's cache". Without `hidepid` it succeeded.

## Cause

The fence of an `nbd-client` lasts until the boot or `hold --unfence`, and stops forks. Under `hidepid` every process counts as a fork, and the runner has no ticket. Whether a fence of the runner's own device does the same was not tried.

## Fix

The runner's process says that it is no fork, by the name that it gives its end of the socket. It starts its own program for each device, so that is true, and it is still fenced by its own pid.
A ticket would have done too, but would have changed how every service holds its volume. Any other hidden process still needs a ticket beside a fence, as its refusal says.

## Test

`a_fenced_nbd_client_keeps_no_hidden_process_out` was expected to fail. Its stand-in for the runner now connects as that does, and a plain connection must still be refused. Installed, `hidden_processes`.
