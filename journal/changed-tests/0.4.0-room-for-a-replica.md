# Tests that changed with the room for a replica

An independent tester has checked the first table, and accepted each test as outdated, and its replacement as strict or stricter. See [the decision](../room-for-a-replica.md).

| Test | Change | Why |
|---|---|---|
| `a_resync_that_outgrows_the_room_costs_no_snapshot` | It is no longer expected to fail. Its body is the same | Q7 is fixed |
| `a_snapshot_gives_way_to_the_replica_after_a_second_cut` | It is no longer expected to fail. It also requires that no disk was called full, and compares both versions after a `resolve` | Q95 is fixed |
| `a_replica_with_a_snapshot_in_its_way_is_fetched_once_the_disks_have_more_room` | Its disks are smaller, and must first say `DISK_FULL`. They then get unlimited room, as before, and in a second run room for just two volumes | Its old disks no longer fill, so it tested nothing |
| The planted bug in `tally.rs` | `a_copy_that_cannot_fit_costs_no_snapshot` must catch it | That count no longer decides on snapshots for a resync. Its old test is unchanged |

A second tester found these outdated. The oracle was then slightly too wide, since it also excused a diverged node at its reserve that had nothing to fetch. That hid no lost write, and the last row mends it.

| Test | Change | Why |
|---|---|---|
| The oracle's "gives up a snapshot with room" | A diverged node may also give one up while one batch would reach into its reserve. The simulator works that out from the measurement that it gave the node, and from the store's used and spare bytes | Schedule 6000000000067 (`--swarm --with trims,impatience,growth`) gave up two snapshots for a fetch, on a disk with no free block. The oracle knew of a lack of room only from ENOSPC or `DISK_FULL`. A fetch that stops at the reserve meets no ENOSPC, and since Q95 what can be given up counts as room, so the node must not say `DISK_FULL`. Before, the same loss passed after that notice, on any disk that had a limit |
| The same excuse | It now holds only if the node has something to fetch: blocks that it misses, a snapshot that has not all arrived, or a write that the peer has under way | It let a diverged node at its reserve give up snapshots for nothing. A core that was made to do so passed all 64 seeds of `a-diverged-node-at-its-reserve-keeps-its-snapshot` before, and now fails them all. `a-snapshot-does-not-fit-beside-the-reserve` passes only by this excuse |

A third tester, who wrote none of it, has checked that last row (931e6a67), and accepts it.

- It only adds a condition to the excuse, so nothing passes that failed before.
- A core that was made anew to drop its snapshots at the reserve passed all 64 seeds of the first story with the old excuse, and fails all with the new. The real core passes them. Without the excuse, the second story fails all 64.
- 1,200 fresh schedules with snapshots (`--swarm` and `--lasting`) raised no false alarm.

The excuse is still wider than [Q7](../bugs/Q07-snapshots-given-up-in-vain.md)'s rule. It asks neither whether the snapshot makes the room, nor how many go, and any write of the peer's that is under way counts.
The second story shows that: its snapshot would fit after a `resolve`, and never arrives ([Q471](../bugs/Q471-a-snapshot-stops-at-the-reserve-for-good.md)).
