# Room for a replica

## The problem

A full node gave up snapshots for a resync that then did not fit ([Q7](bugs/Q07-snapshots-given-up-in-vain.md)). It also kept a snapshot that was in the way of a fetch which would have fitted
([Q95](bugs/Q95-the-base-fills-a-disk.md)). Both came from comparing what a fetch lacks now with what the snapshots hold now. Both amounts change during the fetch.

## Options

| Option | Result |
|---|---|
| Count exactly what the snapshots hold | Built. A tester's peer sold 150 MiB more, and three snapshots went in vain |
| Add what the peer has written since the meeting | Built. It missed sales in blocks that the peer had trimmed, and all sales after the drop |
| Fetch first, and give up snapshots only for the last part | Not built. The room must be free before the fetch ends, so some sales can always come in between. The risk only shrinks |
| Give up only what the peer still has | Not built. In the testers' cases the peer gave up its own for its next sales |
| Never give up a snapshot for a resync | Not built. Snapshots fill a disk of any size in the end, and the next cut would then leave every such depot unmirrored |
| **Give one up only if a replica as large as the volume would fit** | Chosen. No sale on the peer can make it larger than that |

The rule needs no count of the peer's writes, so it holds for a resync by hash too. A disk of the advised size meets it, unless it has a copy that differs much from the volume.

Since such a fetch is sure to fit, it begins at once, and versions go only as it runs out of room. So an estimate that is too high costs no snapshot, and neither does it matter that a snapshot
holds no room of its own until the replica has replaced its blocks.

Bases, backups under way and released snapshots go for the replica's present size. That size counted twice each block that both sides had written. It now counts it once.

## The cost

On a smaller disk, a pair stays apart where a snapshot's room would have made it level. Its new sales are then on one disk, under `DISK_FULL` and `PEER_DISK_FULL`, until an operator releases a snapshot.
We chose that because a snapshot cannot be taken again, and the operator can still make the other choice. Mirrored writes still take a snapshot's room on any disk.

## A node with no room for the other's version

It cannot take part in a `resolve`, and that stays so. G12 and G13 promise that both versions are whole on both nodes before the loser switches, and G50 that no part of either is given up.
A disk that cannot hold the two cannot keep those promises. To resolve with the loser's sales on one disk only would be a new, weaker kind of `resolve`.
What has changed is that all which may be given up now counts as room for it. `a_node_without_room_for_the_others_version_can_resolve` shows the rest, and is expected to fail.
