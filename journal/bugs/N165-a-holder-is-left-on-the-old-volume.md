# N165: A holder that is left on the old volume is not fenced when the new one comes

Status: fixed
Found by: the simulator, in seed 82526693 `--holds` at 6e431fa, and among that story's neighbours.

## How it showed

Node a was behind, and its client formatted the volume through b, while a write of b's own client was still in flight. The link was cut, and a holder on a read a's old volume, which lacked that write.
After the heal, a took b's volume. The holder was not fenced, and went on writing from a cache that lacked an acknowledged write. This was not shown with real processes, since it needs the format within the few milliseconds of that write.

## Cause

A node that holds through its peer relies on the peer's stamp, and so is outdated, and serves nothing alone, if its own volume lacks any of that. But the grant names only what is durable and on record. It left out a write in flight, and one in doubt.
The node then served its own volume after a cut, while its record of the holders' cache still named the peer's. So nothing looked new when the peer's volume came.

## Fix

When a node with holders comes to serve its own volume after a cut or a start, they are fenced if their cache names a write of others that this volume lacks (`Cache::is_ahead_of`). That holds however the write came to be left out of the grant.

## Tests

The stories `a-holder-is-let-in-as-its-node-is-cut-off`, `a-holder-reads-the-old-volume-and-writes-on-the-new` and `a-holder-reads-the-old-volume-and-then-the-new` fail without the fix. None of 32,000 neighbours had a grave failure with it.

## Cost

Such a holder needs `hold --unfence`, even if it has read nothing, or the link comes back at once. It takes a write of the other node's that was in flight or in doubt when the hold was granted, and a cut or a restart before the switch.

## Changed test

The oracle called that fence needless, which is a lesser failure. It now allows one for a client that has held through the peer since the pair was last level, while its node serves alone and may lack a write of the other node's that the peer's disk may have.
The node cannot tell what a client has cached. The story is `a-holder-loses-an-unanswered-write-of-the-peers`.

## An attempt that failed

The first seed looked like a mistake of the oracle, since its client had read nothing. With the oracle changed to allow for that, five of 20,000 neighbours still failed, and those showed the bug. That change was dropped.
