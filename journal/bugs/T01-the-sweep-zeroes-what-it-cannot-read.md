# T1: The sweep writes zeros over blocks that it cannot read

Status: fixed
Found by: an independent test of the store.

## How it showed

A disk failed 5 reads in 100 for some seconds. Up to 24 acknowledged blocks then gave EIO for good, and nothing was reported.

## Cause

After three failed reads of a piece of 16 blocks, `sweep/output.rs` wrote zeros for any that failed the third, and the visit freed the source. Nor did it check what it moved. The checks' disks failed all reads, or one sector for good, and never some reads.

## Fix

`Rule::FailedReadSaysNothing`. Each block is checked against its checksum, and only those that fail are read again. One that stays bad is not moved. The visit ends all the same, and its commit notes where the data still is (`unmoved.rs`). That slot or zone is withheld, also after a restart. Reads try both places, the store reads it again at growing intervals, and the node asks its peer or reports the block at once. No time limit gives it up.

At most 2,048 blocks are kept so. Beyond that the sweep waits, as for a disk that reads nothing. Only blocks for which the disk then returns wrong bytes for a minute on end are reported and not kept.

## What else was tried

Dropping the visit, as a crash would, and making it again. The block's whole segment then stays unswept. Giving up after 1.5 s was too soon, and five of ten random simulations still failed with "has leaked blocks". Giving up only when writes wait leaked more often, and once never settled. Leaving one row out of a merge was not built: its older changes cannot be applied to a page of a later age.

## Tests

`crates/store/src/tests/read_errors.rs`, whose first test also breaks the rule and expects to notice. In the simulator's schedules from seed 17,000,000,000,000 on, some reads fail or lie, or a part of the log is unreadable for a while. The planted bug `sweep-zeroes-what-it-cannot-read` fails 5 of the 500 that `make test` runs.

## Cost

One checksum for each move, not measured. Each kept block of the log holds its zone of 1 MiB until it is repaired or overwritten, and for up to ten minutes more. The format is the same: 0.2.0 ignores the note, so going back gives such blocks up. A lost block's placeholder is no longer zeros.
