# The oracle under the five rules

Rules 2 to 5 of [the edges](../five-rules.md) change promises on purpose, so the simulator's driver and oracle changed with them.
This file lists every change since 2b84136, but for those in [swarm.md](../swarm.md). No seed, limit or fault mix of the older schedules changed.
Their one random draw for the lifetime of a doubt copy now chooses whether a memo goes with its disk, and whether free space is measured.

## Stricter

| Check | Before | Now |
|---|---|---|
| A guest's writes | Forgotten when its process ended, which hid a stale read | Owed by every later process that has the memo |
| A node's own acknowledged writes | Owed only by the disk that had them | After 1.5 s, and at once for a first lone write, the node may not serve alone without them, and must report their loss |
| A stale cache | Began at a client's first write, and was forgiven after a replaced disk, for a client known by address, and on a disk that was out | Begins at the opening. It is forgiven only if the memo is gone |
| "Nothing is on one disk only" | Not checked | A diverged node that says so obliges its peer's disk to have its volume and its copies |
| A reported loss | Allowed after any disk fault | Only after a replaced disk, an `accept`, or a forgotten history |
| Two empty disks refuse each other | Allowed after any disk fault | Only after a replaced disk |
| An ordinary copy that nobody asked for | Allowed after any restart with writes in flight | Only after a replaced disk or a promotion |
| A closed connection | Allowed if it had written through the peer, read a write in doubt, or outlived its disk | Only if it has read through the peer, or writes are lost or set aside |
| An opening | Not checked | Each denial has its cause, and comes within 10 s |

## Looser, because a rule says so

| Change | Rule |
|---|---|
| A copy of writes in flight counts as a place where a write is kept, and may be on one node only. That includes acknowledged writes which a whole machine's rollback makes pass for such (`gave_way`, `unprovable`). A connection may see those go away, and no loss is reported | 3, 4 |
| A write that was never acknowledged may be read, and then vanish | 4 |
| A holder that has no connection is fenced at a meeting, where it used to pin the switch. Its cache must still never write | 2 |
| A node that takes the hold through its peer may be outdated | 2 |
| A node may give up a replica when its disk is full and its peer is linked. The writes in it must then turn up again, or be reported as lost | 5 |
| A node may find its disk full from a measurement, without filling it | 5 |
| After `accept` on a node whose disk is out, it may follow a peer that lacks what is on that disk | 1 |
| A loss may end without `accept` on that node: by `accept` on the other, or when a disk or a decision brings the writes back. The audit then looks for those writes | 1 |
| A disk whose note is newer than a restored machine's memo decides what the node may serve | 1 |

## Mistakes of the oracle and the driver that the new schedules showed

| Seed of the swarm | Mistake |
|---|---|
| 144364 | A read during an automatic merge ruled out the other side's write for good. Nothing shows when such a merge happens, so no read pins a value until the pair is connected |
| 17470 | A backup that holds a write in flight, which its original then lost, was taken to have nothing that its peer lacks |
| 10511 (`--restores`) | A node that was outdated at the meeting was taken to be able to lead, once its stamp had been set anew |
| 60984 | A node was paused before its first turn, with a request already sent. No client can have finished a handshake by then, so the driver now lets it run once |
| 7644 | A guest's reply that waited for the memo, and came after the link had gone, was taken for a write on its own disk |
| 125121 | `accept` on an empty disk that had read zeros through its peer was not taken to found a new volume |
| 1035812 (ordinary) | A replica became a copy in the turn in which an operator released its name, and the release was taken to concern nothing |
| 658914 | A mirrored write that makes a file system does not wait for the memo. If the disk goes within that second, the node says `shared` until it meets its peer, and serves nothing until then |
| 1434157, 1320444 (ordinary) | A node that had reported a loss, and was current again without those writes, was still taken to owe them (`outlived`) |
| 618495 | A client that opened on a node without a disk was taken to have a cache of that disk, and not of the peer's volume |
| 585627 (`--holds`) | A pinned node serves its own volume, so it may close a connection that has read newer data through the peer |
| 3019214, 3002298 (ordinary) | An `accept` that itself found the loss was not taken to cover it on the other node |
| 459 (`--holds`) | A holder that opened on the peer's volume after an `accept` is rightly fenced when the disk that was given up comes back |

The last seven came after [the independent check](round-3-check.md) of the others.
