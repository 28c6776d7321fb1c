# N65: A daemon that is killed beside a hung disk keeps its TCP port for NBD

Status: open
Found by: reading, while the rest of H16's seventh bug was fixed.

## How it showed

A disk that still hangs has been replaced with `attach`, and the daemon is killed. The next one cannot listen on the port of `nbd`, and does not start. With a Unix socket, as in the guide, it does.

## Cause

The hung disk holds one of the old process's threads, and with it the process's sockets. A socket's file can be replaced, but a port cannot.

## What is left

No fix was tried. The old listener could be given `SO_REUSEPORT` at the `attach`, and the new one a filter that steers every connection to itself. `hangs::and_one_that_serves_over_tcp` is expected to fail.

For the README: If a disk that was replaced with `attach` still hangs, and the daemon is then killed, a node that serves NBD over TCP does not start again on that port. Give `nbd` another port, remove that device, or reboot.
