# L21: Damage to the last commit drops all of it in silence

Status: fixed
Found by: the review of fd06d48.

## How it showed

After `kill -9`, one damaged byte made all 64 acknowledged blocks of the last commit read as their older version. Health was OK.

## Cause

Nothing on the data disk says whether the last commit's sync finished, so recovery took damage to its data for a torn write.

## Fix

Every reply now waits for the memo (R2), so the memo's file also gets the hash of the last durable commit. If the ring has that commit, recovery keeps it and all before it. Blocks that lack their data are marked as lost, which
raises `BLOCKS_LOST`, and are fetched from the peer if it has them. `export` of a stopped node does the same.

If the memo has gone too, or was failing, a torn commit and a damaged one leave the same bytes on every disk, and a torn one must be dropped. `attach` does not pass the hash on; it drops the commit, and the node then finds that it lacks its stamp, and says so.

## Tests

`damage::damage_to_the_last_commit_costs_only_that_block_and_is_reported`, which first shows that the store alone would drop the commit, and the store's `a_last_commit_that_is_known_to_be_durable_loses_only_its_damaged_block`, which checks both outcomes.
The original case passes.

## Cost

About ten more bytes in the memo's file, whose format is new in this version anyway.

A snapshot that was taken in the middle of a commit, and is restored while the memo names exactly that commit, now gives lost blocks where it gave an outdated disk. They are fetched from the peer if it has them.

## Changed tests

The simulator's `restore` now tells the oracle of such blocks, as damage. It does so only for pages that were on their way to the disk when the backup was taken, and only if the memo names their commit as durable.
Two runs leave those bytes on every disk: the snapshot, and a crash after the commit, whose pages then went back to their old contents. The second needs the commit's sound blocks kept, so the first cannot be asked to drop them.
An unreadable block after an ordinary power loss still fails, and so does any wrong read.

## Attempts that failed

Keeping a commit whenever the memo's stamp needs it was considered and not built. An outdated node's stamp names writes that it never had, so a torn switch would have been kept.

## The standby

An independent tester found that the first fix covered only a node's own clients' writes. No reply waited for the standby's memo, so damage to its last commit still dropped that commit unreported.

A node now says twice how far it has come with a feed: when its disk has a write, and when its memo has been saved after both disks had it. Only the second *confirms* the write. The reply waits for that, and so do the base and the tail, so a cut between the two leaves the write in doubt like any other.
Both nodes begin their saves on the first message, so the two syncs overlap. A memo that is late holds up the confirmation once for half a second, as it does a reply, and damage to a commit that was confirmed during `MEMO_LATE` still looks like a torn write.

Every acknowledged write of a level pair is now in both nodes' stamps. That also fixes [N35](N35-a-false-loss-after-a-data-restore.md), and keeps a sale from passing for a write in flight when only the seller's machine is restored ([R9](R09-reused-write-numbers.md)).

**Tests.** `damage::damage_to_the_standbys_last_commit_costs_only_that_block` was expected to fail, and now passes. `the_two_memos_are_saved_at_the_same_time` holds the overlap.

**Cost.** The protocol is 14, with two more small messages for each batch. The standby syncs its memo for each batch, where it did once a second, and a slow disk under that memo now slows the other node's sales.
A write through the follower takes two round trips where it took one, and a fair peer may therefore add 40 ms to it. A write on the leader still takes one. The speed was not measured.

**Changed tests.**

- `a_mirrored_write_costs_one_round_trip_on_either_node` demanded what is now that cost. `..._on_the_leader_and_two_on_the_follower` takes its place, and times both.
- Two tests asserted that chance had brought about their case, and the new saves moved the simulator's random delays. `a_pair_comes_to_rest_when_a_copy_is_released_while_it_is_being_replicated` now takes, for each of its 40 moments, the first seed whose copy is still on its way.
  `a_damaged_block_is_not_read_from_a_winner_that_has_yet_to_merge` makes its 600 reads, and goes on reading until the merge is over. What both check is unchanged.
- The excuse for a snapshot from the middle of a commit, above, was applied after `lose_power`, and now is after `lose_power_while_starting` too, under the same conditions (seed 41000127 with `--restores`).
- Three tests in `rollbacks.rs` share a sale that `b` has, and of which it never hears that `a` has it too. They asserted that `a` acknowledged it as mirrored, which it no longer can, and now assert that it did so alone. The faults and all that is demanded afterwards are unchanged.
