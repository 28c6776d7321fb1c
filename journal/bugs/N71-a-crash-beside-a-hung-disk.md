# N71: After a crash beside a hung disk, the next daemon does not start

Status: fixed
Found by: an independent tester of H16's seventh fix.

## How it showed

A disk that still hung had been replaced with `attach`, and the daemon got SIGABRT, as from a panic or systemd's watchdog. The next daemon waited for the new disk's locks. SIGKILL did not help.

## Cause

Before the kernel dumps a core, it waits for every thread, and those that have arrived keep their files meanwhile. The one that the disk held never arrived.

## Fix

An `attach` beside a disk that hangs makes the process one that dumps no core, so a crash ends it as SIGKILL does.

## Tests

`hangs::a_crashed_node_restarts_while_the_replaced_disk_still_hangs` fails without the fix. The original case passes.

## Cost

From such an `attach` until its next start, the daemon leaves no core dump, and only root can attach a debugger. A panic's message is still logged.
