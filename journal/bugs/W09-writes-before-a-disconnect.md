# W9: Writes before `NBD_CMD_DISC` are dropped if the client closes

Status: fixed
Found by: a check against the NBD protocol.

## How it showed

A client sent 100 writes and the command, and closed. Between 53 and 95 landed. The protocol demands all.

## Cause

A closed socket meant that the client had gone, and its writes were dropped so that none could land on a newer one.

## Fix

The rest of the input is read, and if it leads to the command, the connection stays until its writes are answered. The node treats it like a TCP client that cannot be seen, without the 10 ms of slack, since its successor may write at once.
A write that would have to wait for a sign of life fails. This replaces the rule that dropped a half-closed TCP client after the link timeout, and adds nothing to other writes.

## Tests

Those in `disconnects.rs`. Two unit tests in `clients/tests.rs` said that such a client has gone, and now say that it has not.

## Cost

Such a write is made alone in a cut, like any other, and so can cause a divergence.
