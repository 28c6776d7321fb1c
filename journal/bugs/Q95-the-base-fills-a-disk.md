# Q95: The base fills a disk of the advised size

Status: fixed
Found by: an independent tester.

## How it showed

Both sides overwrote a full volume in one cut. At the meeting both nodes said `DISK_FULL`, dropped the link and refused `resolve`, until the sweep had freed the base.

## Cause

A fetch began only if all its blocks fitted into the free room. But the replica starts as a branch of the cut's base. Once that is given up, each fetched block takes the room of the one that it replaces.

## Fix

A fetch that does not fit at once is judged by what the store would hold at its end, with the replica at most as large as the volume. If that fits only without the cut's base, the base goes, and the fetch begins.
While the sweep is freeing a dropped version, a fetch waits at twice the reserve, where it used to end the link at the reserve.

**Cost:** none. The base went in this case before too. Snapshots still give way only after the disk has counted as full.

## What the first fix missed

The same tester then found two more cases. Both are older than that fix.

- **A second cut.** A small divergence was fetched, and in a second cut both sides overwrote the volume. Both nodes said `DISK_FULL` for good, fetched nothing and refused `resolve`.
- **Writes while the link is up.** A replica that fitted at first outgrew the room, and the disk counted as full until the base had gone.

Once a divergence is proved, its base is a second version beside the cut, and the fix gave up only the cut. The count that a full disk makes found nothing to gain either: the replica
shares the base's blocks until it has replaced them, and it could not begin to.

Now the cut goes, and then the base of the sides, if the replica fits without them. A fetch or a peer's write that reaches the reserve asks the same before it calls the disk full.

**Cost:** the base is `given_up` after such a second cut. It keeps no write safe. Nothing else is given up.

## Beside a snapshot

A snapshot from before the divergence shares those blocks in the same way, and both nodes stayed full. To release it did not help, since it stayed as a spare, for repairs, until the fetch was over.
Another tester showed the same with a released divergence copy.

Now a fetch begins if the replica would fit without all that may be given up. Nothing goes beforehand. Each time that the fetch reaches the reserve, the next version that holds room of its own by then goes.
A node that has refused a replica asks again four times a second, so a release or a larger disk lets it go on. See [room for a replica](../room-for-a-replica.md).

**Cost:** the oldest snapshots go in such a second cut, as they would for a write. The peer's writes wait while the sweep frees the first of that room.

## Tests

`a_base_gives_way_to_the_replica_before_any_disk_counts_as_full`, `a_base_gives_way_to_the_replica_after_a_second_cut` and `a_base_gives_way_to_a_replica_that_grows_while_the_link_is_up`.
`a_snapshot_gives_way_to_the_replica_after_a_second_cut`, `a_snapshot_gives_way_to_a_replica_that_grows_while_the_link_is_up`, `a_replica_with_a_snapshot_in_its_way_*` and
`a_replica_with_a_copy_in_its_way_is_fetched_once_that_is_released`.
