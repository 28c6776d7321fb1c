# Comparing whole versions without a resident map

## The problem

[The seam](map-seam.md) left questions that answered at once for a whole map: `differences_among`, `differences_outside`, `data_among` and `MarkDifferences`. They rested on `own`, a set for each version of where it differs. Two records needed the map to be applied, a shrunk copy made each write look at it, and `mirror` kept slots from one turn to the next. A paged map allows none of that.

## Where the comparison lives

| | Why not, or why |
|---|---|
| `Map::compare`, in the store | It would be written once for each store. Its result can be 128 MiB, so `mirror` would still have to stage that over many commits, and learn what had changed meanwhile |
| Leave the version at once, and find its map afterwards | A listing's count of blocks is in both audit logs and on the link, and never changes |
| **In `mirror`, from `Map::differences`** | Chosen. The store needs nothing new, and the simulator's cold map delays each step |

A write of data differs from every other version, so it needs no page. Only a trim or a share is looked at again. A comparison thus ends under any rate of plain writes.
The result is staged in a set of a version that never exists, so no format changes, and the commit that leaves the version has one `Combine`.

A version is compared only if its marks prove nothing, or for a `promote`. Those wait: the loser's switch, the winner's leaving of its replica, a meeting that must set a replica aside, and a leader's feed. Clients are served meanwhile, except as in any meeting.

## Who does without one

| | |
|---|---|
| Marks that reach an old replica | Only the marked blocks are compared. A whole comparison would read up to 4 GiB of map at each flap |
| A full disk that asks whether an export holds room | It walks until it finds some, and remembers where it found none. The answer used to flicker when it could be forgotten |
| A discard | It is parked until its range is loaded, as a partial write is |
| `NO_HOLE` on a nearly full disk | It takes the store's upper bound of the data that is there, which format 6 gives exactly |
| Refilling a volume | One `Zero` of the chunks that may hold data |

A step takes a stretch if the set is dense in it, and else single blocks. So a trim of a billion holes is one step, and a flap's scattered marks cost a page each.

## Shrinking

`mirror` logs a `Share` and an `Edit` for what a copy gives up. To do that only when room is short would walk all of the copy's differences for each few slots. So it notes what the volume overwrites, and gives that up at the end of the turn. A crash loses only that note, and the next walk starts afresh.
The flag moved from the store to the copy's note. A version that an older release has shrunk still counts.

## A checksum is no proof that a block is unchanged

The design had a partial write compare checksums, to see that its block had not changed since it was read. With 32 bits, one race in four billion would drop the other write. A client that writes 512 bytes at a time, 15,000 times a second, gets there in three days. So such a block is *watched* instead, and any write or switch ends the watch.
Checksums do name blocks that are damaged or being repaired. A collision there costs a notice, or a retry.

## The resync

It goes in block order, which [was measured before](resync-order.md): on format 6 an idle resync has 0.63 to 0.86 of the speed. That was not measured again. In the paged store the two orders are the same.

The sender used to keep the whole claim, twice, and every block written since the start. The receiver now claims four slices at a time, from a cursor in `Missing`.
The sender drops from a claim only the writes that are unconfirmed when it arrives, and later ones. A confirmed write's block is no longer missing, so sending it does no harm.

## What failed

Fresh schedules found two faults. A `Zero` of all 4 TiB takes 230 KiB, and did not fit into the simulator's ring.
And a full disk never got its room: it asked the map only in the turns just after a refusal, by when the page was cold again. A step that is told "later" is now repeated in each turn.

Three simulated incidents depended on how many slots a resync left free. Two had setups that relied on that, and the third was [N210](bugs/N210-a-full-disk-refuses-sales-for-a-second.md).
