# L24: the audit log misses decisions, a release's asker, a loss, or its return

Status: fixed
Found by: the review of fd06d48.

## How it showed

1. Decisions that were made while the data disk hung never reached the log.
2. A release could be logged with no asker, which made CI fail now and then.
3. A node whose disk failed as it found a loss never logged it.
4. Writes that came back after an `accept` were never logged as found.

## Cause

1. Entries went to the log in order, and one ahead of them waited for a commit that never came.
2. Only the asked node remembered the asker, and it could die before its commit.
3. The entry waited for its commit, while the loss went on in the memo alone.
4. An `accept` kept only the names of the writes.

## Fix

While the disk is out, every entry whose change is in the memo goes to the log at once. Both nodes remember a release with its asker until the other has confirmed it.
The memo keeps the last 8 accepted losses, and logs `found` when a meeting shows their writes. An `accept` of an old disk logs `found` for the lost writes that this disk has, and does not give them up.

## Tests

With real processes: `losses::decisions_that_are_made_while_the_disk_hangs_are_logged`, `losses::a_loss_that_is_found_as_the_disk_fails_is_logged` and `audit::a_release_that_the_asked_node_loses_with_its_power_says_who_asked_wherever_it_is_logged`.
In the simulator: `writes_that_come_back_after_an_accept_are_logged_as_found_and_can_be_lost_again` and `accepting_an_old_disk_does_not_give_up_the_lost_writes_that_it_brings_back`.
The release's failed 5 of 5 times in the review, and was not reverted here.
The other four were seen to fail without theirs.

Two of the review's three scripts pass. `audit-behind-a-hung-disk.py` is wrong: it runs `attach` on a bare mount point, which is refused since [L17](L17-a-missing-mount.md). With a `mount` before that, it fails on fd06d48 and passes on 4758c70.

## Cost

A new list in the memo and the hello. The return of a loss is not logged once 8 later ones have been accepted.

## Changed tests

`decisions_that_are_made_while_the_disk_hangs_are_logged` passed without its fix. Its write on the hung disk had 4 bytes, and hung on reading the rest of its block, so no generation began and no entry waited.
It now writes a whole block, and checks that the generation began. Nothing else in it has changed, and it fails without the sort in `Outbox::take`.
