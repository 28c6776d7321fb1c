# N65: A daemon that is killed beside a hung disk keeps its clients and its ports

Status: open
Found by: reading, while the rest of H16's seventh bug was fixed, and an independent tester of that fix.

## How it showed

A disk that still hung had been replaced with `attach`, and the daemon was killed. Its clients got neither an answer nor an end of their connections. The next daemon could not listen on a TCP port for `nbd`, and did not start.

## Cause

The hung disk holds one of the old process's threads, and with it the process's table of descriptors, and so all its sockets.

## Fix

An `attach` beside a disk that hangs starts a small second process, `twinvol-closer`, which shares that table (`system/closer.rs`). It sleeps until the daemon has ended in any way, closes every socket, and ends. It leaves the files alone, whose locks must outlast their writes.

## Tests

`hangs::and_one_that_serves_over_tcp` was expected to fail, and now passes. `so_does_one_that_was_killed` fails without the fix. The tester's case passes. The unit was not run under systemd.

## Cost

After such an `attach` there is one more thread and one more process, which shares the daemon's memory.

## Changed tests

All tests that restart a node beside a replaced disk now also require that a client of the old daemon is disconnected.

## What is left

The closer cannot help if SIGKILL reaches it too, as from `systemctl kill -s KILL` or the kernel's killer when memory runs out, and there is none before the `attach`. `hangs::even_if_every_process_of_its_service_is_killed` is expected to fail.
The whole cure is that no thread which touches a disk shares the sockets' table. The kernel's workers for io_uring share that of the thread which submits, so every operation would have to pass through another thread. That was not tried.

For the README: If a data disk hangs, and SIGKILL ends the daemon before `attach` has replaced that disk, or ends `twinvol-closer` along with it, the daemon's clients stay connected and get no answer. A node that serves NBD over TCP then does not start again on that port. Restart the clients and give `nbd` another port, or remove that device, or reboot.
