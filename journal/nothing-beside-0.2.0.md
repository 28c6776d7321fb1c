# Nothing runs beside 0.2.0

## The problem

T2, T17, T19 and T85 were fixed in 0.3.0 by new parts of the hello, and stayed open because a peer of 0.2.0 skips those. Each had a fallback, and T2 had three designs for remembering the peer's release.

## The choice

A node refuses to meet 0.2.0, and names both releases and the node to upgrade. The old node sells on alone. Both releases speak protocol 17, so 0.2.0 is told by lacking the message `Dated`. Raising the oldest protocol would have refused 0.3.0 too, and the release's name is only for people.

Gone are the fallbacks for a peer that makes no commit on request, dates no write or does not say what it has written, the import's check of the peer's release, and the commands' allowances for a daemon of 0.1.0.

These look alike, and stay:

| Code | Why |
|---|---|
| The reading of the audit log at a start, in `control/settings.rs` | 0.2.0 logged settings without noting their values. Without it, the undoing of such a change is never logged (T205) |
| Defaults in the status report | A fleet reads nodes of every release, and so does `check-upgrade` |
| The messages about 0.1.0 and early builds | They are refusals |
| The memo's word, open stamps, and the stores' old formats | They read what users stored |

## The package

`twinvol check-upgrade` asks the old daemon, which still runs, for its status. The package prints what it finds for every node, and only then restarts those that have no obstacle. Refusing the installation in `preinst` was rejected: the new program is not unpacked then, and one node's obstacle would hold back every other node on the machine.

0.3.0's status does not say how it knows a client, so the check goes by the client's name. It cannot see a client that is away, so any TCP port of an exclusive volume gets the advice on tickets. Nor can it see the other node's runner.
