# N165: A holder that is left on the old volume is not fenced when the new one comes

Status: fixed
Found by: the simulator, in seed 82526693 `--holds` at 6e431fa, and among that story's neighbours.

## How it showed

Node a was behind, and its client formatted the volume through b, while a write of b's own client was still in flight. The link was cut, and a holder on a read a's old volume, which lacked that write.
After the heal, a took b's volume. The holder was not fenced, and went on writing from a cache that lacked an acknowledged write.
An independent tester then showed it on 4758c70 with real processes, using an unanswered write and `resync --pause`.

## Cause

A node that holds through its peer relies on the peer's stamp, and so is outdated, and serves nothing alone, if its own volume lacks any of that. But the grant names only what is durable and on record. It left out a write in flight, and one in doubt.
The node then served its own volume after a cut, while its record of the holders' cache still named the peer's. So nothing looked new when the peer's volume came.

## Fix

The hold notes that its clients are served through the peer, as they may have been before a start. When the node's own disk serves them again, it asks whether that volume lacks something that they may have cached.
That is a write of the other node's which the cache names (`Cache::is_ahead_of`), or anything in the version on which a lone holder opened. If so, and the node is alone, they are fenced. If it is linked, the pair's volume lacks that write, and the cache forgets it.

## Tests

The stories `a-holder-is-let-in-as-its-node-is-cut-off`, `a-holder-reads-the-old-volume-and-writes-on-the-new` and `a-holder-reads-the-old-volume-and-then-the-new` fail without the fix. None of 20,000 neighbours had a grave failure with it.
`a_holder_is_fenced_if_an_old_disk_takes_back` and the two tests after it fail with its first form. The tester's cases with real processes all pass.

## Cost

Such a holder needs `hold --unfence`, even if it has read nothing, or the link comes back at once. It takes a write that was in flight or in doubt when the hold was granted, and a cut before the switch.

## What is left

The version on which a holder opened is kept only in memory. That gap is [N185](N185-a-restart-forgets-what-a-holder-opened.md).

## Changed test

The oracle called that fence needless, which is a lesser failure. It now allows one for a client that has held through the peer since the pair was last level, while its node serves alone and may lack another client's write from that time which the peer's disk may have.
The node cannot tell what a client has cached. The stories `a-holder-is-fenced-for-the-peers-unanswered-write` and `a-holder-is-fenced-for-an-earlier-clients-unanswered-write` need the rule.
An independent check found the first form of this rule too wide, since it also excused an outdated node. The narrower rule is that checker's, with earlier clients of the same node added, and `an-outdated-nodes-holder-outlasts-a-cut` holds it.

## Attempts that failed

The first seed looked like a mistake of the oracle, since its client had read nothing. With the oracle changed to allow for that, five of 20,000 neighbours still failed, and those showed the bug. That change was dropped.

The first form of the fix asked only at the moment of a cut. An independent tester found that it missed an `attach` after the cut, and writes of the node's own earlier clients. It also fenced at an `attach` with the link up, and at a plain cut long after a write had gone with a disk.
The second form counted a failed disk's last writes in the version on which a holder opened, and so fenced it for a write that was on neither disk. Another tester found that, and `no_holder_is_fenced_for_a_write_that_failed_with_the_disk_and_is_on_neither` fails on it.
