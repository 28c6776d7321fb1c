# N170: The winner's backup from a divergence brings back a released copy

Status: fixed
Found by: an independent tester of restores. The release 4758c70 has it too.

## How it showed

A pair diverges, and the data disk of the later winner is backed up. The pair is resolved, the loser's copy is released, and that backup is put back.
Both nodes then list the copy again, under a new id, and warn with `COPIES_HELD`. That breaks G17. Nothing is lost, and the volume is right.

## Cause

The backup has the loser's version as its replica, under an id that the winner chose. The copy got another id from the loser, and the memo remembers a release only by that id.
At the meeting, `leave_replica_unless_within` cannot prove that the volume has the replica's writes, so it makes the replica a copy, as rule 4 demands.

## What was not built

Two small fixes were weighed against the code, and neither was built, because each can drop data that nobody has released.

- **Drop a replica whose writes are written off.** A release does write off the copy's writes, but so does the `accept` of a loss, in the same list and the same form.
  A replica that comes back with the sales of an accepted loss may be the only place that has them. That list also holds only 128 entries, where G17 promises 256 copies.
- **Remember the replica's id as released too.** A replica keeps its id while it gains writes, so an id does not say what a backup holds. One that was fed on a spare machine can have more than the copy had.

Under either, the released copy may have had unreadable blocks that the backup has whole, and the operator never saw those.

## Fix

A release is of a version, whatever its name. The store keeps the tip of each released copy that was whole, and each disk hears of it once, at a meeting (`versions/released.rs`).
It then drops a replica that is within that version, unless a memo still names one of its writes that no volume has. Such a write has come back since the release, and is owed again.

## Tests

`the_winners_backup_from_the_divergence_does_not_bring_back_a_released_copy` was expected to fail. `a_backup_from_before_the_losers_last_sale_does_not_bring_back_a_released_copy` has an older backup, and its memo.

## Cost

Up to 256 tips in the store and in each hello. If both data disks go back to before the release, neither has that tip, so the version is kept.
