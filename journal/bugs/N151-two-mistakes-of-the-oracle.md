# N151: The oracle blamed the nodes for two more things that were right

Status: not a bug
Found by: the simulator, in fresh seeds at 6e431fa.

Both were reported as grave. Each story below failed with the old oracle, and passes now, as do 10,000 neighbours of the first of each kind.

## A read that began in a resync was held to the lease

In seed 82145471, node a was the source of a resync. Its peer switched, lost the link and wrote alone. A read then began on a, which still said `resyncing`, and went to its disk.
Before the reply, the peer's delayed word that it was level arrived. Node a never had a lease on that link, so it never said `connected`. The oracle looked only at the moment of the reply.

Had that word come a millisecond later, the clients and `status` would have seen exactly the same, and the oracle allowed that run. A lease is promised only for a level pair. Until then a node that is cut off serves what it has.

**The changed test.** A read is held to the lease if it began once its node was level. A node still may never say `connected` after its peer has acknowledged a write alone.
The story is `a-read-begins-just-before-the-pair-is-level`.

## A copy with holes was promoted while they were being asked for

In variation 82116245, both disks went in turn, and a copy was left with six holes, which were reported as lost. A node asks its peer for such holes again at each meeting, and lists the copy as incomplete meanwhile.
Since [N125](N125-a-copy-that-gave-way-stays-on-one-disk.md), `promote --force` is not refused then. It gives the same volume as it does a moment later, which the oracle allowed.

**The changed test.** A copy that a disk has listed as complete but for its holes still counts as that while it is listed as incomplete with the same number of holes.
The stories are `a-copy-is-promoted-as-its-holes-are-asked-for`, and the same with `-after-a-crash`.
