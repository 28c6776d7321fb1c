# N122: The oracle blamed the nodes for four things that were right

Status: not a bug
Found by: the simulator, in fresh seeds at 4758c70.

Each of the stories below failed with the old oracle, and passes now. All four rules are of lesser failures, so none can hide a lost write or a wrong answer.

## A history of 8 generations was called unbounded

Seeds 71084921 and 71005314 `--holds` kept 10 or 11 generations after a merge and another divergence. A history keeps its newest half, and every older generation that is named ([N75](N75-a-named-generation-is-forgotten.md)).
The oracle counted the names of writes in doubt, copies and replaced disks, but not those of the volume, the replica, their bases and the stamps. With room for 8, those alone can fill the older half.

**The changed test.** The bound allows for 11 such tips. It is unchanged for a history of 22 generations or more, and is never over four times the usual length.
The stories are `a-short-history-after-a-merge` and `a-short-history-after-a-merge-and-a-crash`.

## Damage was reported after its read error had passed

In seed 71003736 `--swarm`, the scrub met real read errors on a slow disk, and a client overwrote those blocks meanwhile. The scrub then asked the peer for them over a link that had just been cut, and reported them when that timed out.
The oracle allowed one `link_timeout` from the overwrite, and so left no time for the read itself.

**The changed test.** It allows two. A block that never had a fault still may not be reported. The story is `a-repair-waits-on-a-cut-link`.

## A block was unreadable although the peer once had it

In seed 69529472 `--holds`, a sector of a copy went bad on one node, unnoticed. An operator promoted that copy there, and in the same millisecond released it on the other node, which had not heard of that.
The only sound form of the block thus went by an operator's order. Both nodes count the block as lost and fail its reads, and the volume from before the promotion is kept as a copy.
The oracle still counted on the released copy for a repair.

**The changed test.** For excuse 13, a copy that a node has released is no spare, unless that node's volume may have the same data, or another of its copies surely has. The story is `a-spare-block-goes-with-a-released-copy`.

## A holder that was away was fenced

In seed 70001019 `--holds`, two clients held the volume together, and one lost its connection. The other closed its own cleanly, just as a new connection of it asked to open.
It had given up its hold before that was let in, so it opened as a new client, and its write fenced the absent one. That is the rule for a new mount, which NBD cannot tell from this.
The oracle knew that case only if the clean close came before the new request.

**The changed test.** For excuse 16, such a client is new in either order. The story is `a-client-leaves-as-it-asks-again`.
