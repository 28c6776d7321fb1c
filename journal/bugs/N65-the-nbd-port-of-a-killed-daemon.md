# N65: A daemon that is killed beside a hung disk keeps its clients and its ports

Status: fixed
Found by: reading, while the rest of H16's seventh bug was fixed, and an independent tester of that fix.

## How it showed

A disk that still hung had been replaced with `attach`, and the daemon was killed. Its clients got neither an answer nor an end of their connections. The next daemon could not listen on a TCP port for `nbd`, and did not start.

## Cause

The hung disk holds one of the old process's threads, and with it the process's table of descriptors, and so all its sockets.

## Fix

No thread that waits for a disk shares the sockets' table (`system/apart.rs`). Each store has a table of its own, for its opening, recovery, engine and gauge, at the start and in `attach`. So do the memo, the audit log and a reloading of the keys.
No descriptor passes between tables. The event loop's poll and waker and the directory's lock are opened first, and so are the same in all.

The kernel's workers for io_uring share the table of the thread that submits, so each ring has a thread for that. The event loop still fills and empties the queues.
A ring that is given up keeps its files and buffers until all that it started has ended. Since each ring now has its own workers, a disk that replaces a hung one uses io_uring too.

A core dump waits for every thread before any closes its files, so the daemon never dumps one. Where `unshare` is forbidden, as in containers, `close_range` makes the tables.

A stuck write to the memo or the audit log used to keep the next daemon out by accident, through the store's locks in the same table. Now the start leaves a dead daemon's lock alone while one of those two threads remains.

## Tests

All are in `hangs`. `a_node_restarts_beside_a_hung_disk_if_every_process_of_its_service_is_killed` was expected to fail, and passes.
`a_daemon_that_is_killed_on_a_hung_disk_lets_go_of_its_clients_and_ports`, its two variants for the threads and for a crash, and the two for a memo and an audit log that hang, all fail on 4758c70.

A script also ended a loaded node 38 times with SIGKILL, SIGABRT or SIGTERM, nearly always on a frozen ext4: while it served, started or attached, and beside one or two frozen disks.
It ran unprivileged, with each engine, and with `unshare` filtered out. After a kill or a crash the clients and the three TCP ports were free within 0.1 s. The next daemon always started, and every block read back right.

In a Debian 12 guest with the unit and the kernel's client, `systemctl kill -s KILL` beside a frozen data disk failed the client's next write at once, and freed the link's port.
Systemd cannot reap such a process, and so ran through its watchdog and five stop timeouts. It started the next daemon after 8.5 minutes, on a new disk, and that began its resync.

## Cost

Each operation of io_uring wakes one more thread on its way in, and may on its way out. On a pair in memory, on a machine with a load of 65, three runs of test builds gave a median write of 206 µs instead of 157, and 46,000 writes/s instead of 57,000 with 128 in flight.
It was not measured on a quiet machine or a real disk.

A crash leaves no core dump, and only root can attach a debugger. `fuser` and `/proc/PID/fd` no longer show the store's files.

## Attempts that failed

At first an `attach` beside a hung disk started a second process, `twinvol-closer`, which shared the table and closed its sockets once the daemon had ended. It was not there before the `attach`, and SIGKILL could reach it too. It has been removed.

## Changed tests

All tests that restart a node beside a replaced disk also require that a client of the old daemon is disconnected.
`an_attach_that_is_stuck_on_the_hung_disk_does_not_keep_a_new_one_out` waited until `/proc/PID/fd` showed `blocks` more than twice. It now waits until the table of the thread `attach` shows it, which is the same moment. What it then requires is unchanged.

## Limits

The main thread still writes a log that is redirected to a file, and makes and removes the Unix sockets' files. If one of those disks hangs just then, a kill leaves the other sockets open. The guide says to keep the log off such a disk, and no daemon can start while its own directory hangs.
A sandbox that forbids both system calls leaves one table, as the daemon says at its start. There even a clean stop beside a hung disk may now leave the new disk locked.
