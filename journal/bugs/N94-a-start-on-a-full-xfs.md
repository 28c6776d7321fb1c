# N94: A node does not start while the XFS with its directory is full

Status: fixed
Found by: an independent tester of the core.

## How it showed

A log filled the root disk, which was XFS. The running node went on selling, but after a restart every start ended with "cannot listen on .../control". Nothing was lost.

## Cause

A socket's file is made anew at each start, a full XFS refuses any new file, and that error was fatal. The same held for an NBD socket in the directory, and for the lock that replaces a dead daemon's.
The memo, the audit log, `data-mount` and the machine's budget already stop no start.

## Fix

On XFS a node keeps 4 MiB in the file `ballast`. A start that finds no room for a socket or the lock gives up as much of that as it takes, and then takes it back (`directory/ballast.rs`).
Another writer may get that room first, or the socket may be on another disk. The node then runs without that socket, and tries again every second. Health says `NO_NBD_SOCKET` or `NOT_LISTENING`.
A control socket that is made late reloads the keys, since a command that changed them meanwhile found no daemon.

## Tests

In `starting.rs`: `a_node_restarts_and_sells_while_the_xfs_with_its_directory_is_full` and `without_its_ballast_it_mirrors_and_makes_its_sockets_once_there_is_room`. Both fail without the fix.

## Cost

4 MiB for each node on XFS. While the control socket is missing, commands on that machine take the node for stopped; the admin API and the metrics work.
