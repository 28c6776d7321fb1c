# L21: Damage to the last commit drops all of it in silence

Status: open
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

## What is left

An independent tester found that the fix covers only a node's own clients' writes. No reply waits for the standby's memo, so that does not name its last commit, and damage there still drops the commit unreported.
The standby then says `WAS_DOWN`, and the writes are on the other disk. If that node outlived it, both may say `WRITES_LOST` although nothing is lost.
A fix is to have the standby's confirmation wait for its memo too, which puts another sync into every mirrored write. It was not tried. `damage::so_does_damage_to_the_standbys_last_commit` is expected to fail.

For the README: If a node without clients crashes within 0.1 s of a write, and that write's data is then damaged on its disk, it starts without its last writes and does not report the damage.
They come back from the other node; until then it serves older data if it is alone, and says `WAS_DOWN`, and afterwards the pair may report a loss that is none.
