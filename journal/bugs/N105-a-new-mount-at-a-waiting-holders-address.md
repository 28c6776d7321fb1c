# N105: A new mount at a waiting holder's address is given the old volume

Status: fixed
Found by: an independent tester of the clients, by reading.

## How it showed

In the simulator, the switch waited for a holder that is known by its address. A second client at that address opened the volume for writing, and got the old version. Its write made the pair diverged.
A holder's host that restarts leaves such a connection, which seems to be there for up to a minute.

## Cause

A holder's further connections were let in without a look at the peer.

## Fix

While the switch waits, only a holder that is known by its process may add a connection. Any other is refused, as is every writable opening on a node that is behind.

## Tests

`a_new_mount_at_a_waiting_holders_address_is_not_given_the_old_volume` fails without the fix. It was not run with real processes.

## Cost

A live remote holder cannot add a writable connection while the switch waits for it.
