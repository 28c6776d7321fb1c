# N53: After a reconnect, a remote holder's clean disconnect does not end the hold

Status: not a bug
Found by: an independent tester of the clients.

## How it showed

A client on another host held an exclusive volume, and its node was restarted. The client reconnected, only read, and disconnected cleanly. The other node was refused for `hold_grace`, and once that had written, the first host was fenced until `hold --unfence`.

## Why no fix is possible

The node knows such a client only by its address or certificate, and NBD has nothing that names a session. So these two runs give the node the same bytes, from the same address, at the same times:

1. The holder reconnects, reads, unmounts, and sends `NBD_CMD_DISC`. The hold should end, and a later mount from that host should open.
2. The holder has yet to reconnect, and still has its cache. `qemu-img info` on the same host opens the volume, reads, and sends `NBD_CMD_DISC`. The hold must last for its grace period, and once the other node has written, the holder must be fenced, or it overwrites those sales.

The node answers for the second, since a mistake there loses data, and in the first costs 30 s and a command. To end the hold at once and keep only the fence would be safe for the data, but would let any probe take the volume from a holder that is about to return, and would not spare the command.

The documents did not say so. The guide and the guarantees now do.

## Tests

`a_probes_clean_disconnect_at_the_holders_address_does_not_end_the_hold` is the second run. The original case is unchanged.

## Cost

None beyond what is described. A client on the Unix socket, or one that writes after its reconnect, is not affected.
