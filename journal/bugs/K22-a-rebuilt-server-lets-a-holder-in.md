# K22: A rebuilt server lets an old holder back in

Status: fixed
Found by: a review of the known limits.

## How it showed

A client that took the hold in a cut comes back with its stale cache, after its server has lost both disks or been restored. So does a guest that is resumed from `virsh save`.

## Cause

No disk that is left has heard of that client, or of that process.

## What was left in 0.3.0

No fix was tried. [N159](N159-a-rebuilt-server-lets-its-old-holder-in.md) covers a holder that the peer has seen. For the rest, two runs look alike:

- In one, a cut-off server takes a holder, is rebuilt, and that holder reconnects. In the other it is rebuilt before any client came, and a new mount connects from that address. The disks and the handshake are the same.
- In one, a new QEMU resumes a saved guest. In the other it boots one. The process is new in both, and the handshake is the same.

The second run of each must be let in. To refuse all until an operator allows them only hands the same question to that operator, and stops sales in a recovery.

An independent review found that this holds only for NBD as it is used here. A token for each attachment in the export's name would tell the runs apart, if a rebuilt server rejected old tokens, and a predecessor's session were revoked before its successor was let in. That was not built, so this is open.

## In 0.4.0

A rebuilt node knows no old ticket, and refuses the plain name to a process that is older than its run. So does a restored one. See [tickets](../tickets.md), which also says what a client without a ticket still risks. Tests: `a_holder_that_came_in_a_cut_does_not`, `a_rebuilt_server_refuses_a_ticket`, `a_ticket_outlasts_a_clean_disconnect`.

## The test of what is open

A resumed guest without a ticket has no test of its own, since it looks just like a new process. [K21](K21-two-programs-pass-for-one.md#the-test-of-what-is-open) has one of another cache that the node cannot see.
