# T1: The sweep writes zeros over blocks that it cannot read

Status: fixed
Found by: an independent test of the store.

## How it showed

A disk failed 5 reads in 100 for some seconds. Up to 24 acknowledged blocks then gave EIO for good, and nothing was reported.

## Cause

After three failed reads of a piece of 16 blocks, `sweep/output.rs` wrote zeros for any that failed the third, and the visit freed the source. Nor did it check what it moved. The checks' disks failed all reads, or one sector for good, and never some reads.

## Fix

`Rule::FailedReadSaysNothing`. Each block is checked against its checksum, and only those that fail are read again. One that stays bad is not moved. The visit ends all the same, and its commit notes where the data still is (`unmoved.rs`). That slot or zone is withheld, also after a restart. Reads try both places, the store reads it again at growing intervals, and the node asks its peer or reports the block at once. No time limit gives it up.

Beyond 1 GiB of such blocks the disk is failed, and nothing is freed.

## What else was tried

Dropping the visit, as a crash would, and making it again. The block's whole segment then stays unswept. Giving up after 1.5 s was too soon, and five of ten random simulations still failed with "has leaked blocks". Giving up only when writes wait leaked more often, and once never settled. Leaving one row out of a merge was not built: its older changes cannot be applied to a page of a later age.

The first fix kept 2,048 blocks, made a visit wait beyond that, and gave up wrong bytes after a minute. An independent test showed a deadlock: repairs wait for the visit, so `verify` called 4,096 blocks repaired and none was written. It also lost sales to 130 s of wrong bytes. Now no visit waits, and `verify` answers only once its repairs are durable (`what_verify_has_repaired_outlasts_a_power_loss`).

## Tests

`crates/store/src/tests/read_errors.rs`, whose first test also breaks the rule and expects to notice. In the simulator's schedules from seed 17,000,000,000,000 on, some reads fail or lie, or a part of the log is unreadable for a while. The planted bug `sweep-zeroes-what-it-cannot-read` fails 5 of the 500 that `make test` runs.

## Cost

One checksum for each move, not measured. Each kept block of the log holds its zone of 1 MiB until it is repaired or overwritten, and for up to ten minutes more. The format is the same: 0.2.0 ignores the note, so going back gives such blocks up. A lost block's placeholder is no longer zeros.
