# R7: A `blocks` file that was cut short passes for a whole mirror

Status: fixed
Found by: the review of fd06d48.

## How it showed

A copy of `data/` stopped part of the way through `blocks`. Both nodes said `connected`, with health OK. When the other node went, half of the volume gave EIO.

## Cause

The history, the map and the marks come before the data in the files, and were all current. Nothing looked at the data until it was read, or scrubbed weeks later.

## Fix

A start checks the data before it writes anything (`store/src/slots/check.rs`).

- A file that ends before its last slot is refused.
- Files that are copies are read in full, in the order of their slots.
- So are any in which a sample of 256 slots has one with only zeros, which no slot in use does, or four with the wrong checksum. That catches a copy of a whole device, whose files do not look like copies.
- Up to 4,096 blocks without their data are marked as lost, which raises the alarm and has them fetched from the peer. With more, the start is refused, and the message says how to go on.

A gap in files that have not moved, which the sample misses, is ordinary damage: it is never served, and a read, `verify` or the scrub mends it.

## Tests

`copied_files::a_file_that_lacks_much_of_its_data_is_refused_whatever_its_length` and `copied_files::a_copy_that_lacks_a_few_blocks_gets_them_from_the_peer_unasked` use real processes, and fail on fd06d48. The original case passes.
`copied_files::a_stopped_copy_with_other_data_in_place_of_its_log_is_refused` was added for the attempt below, and was not run without the fix.

## Cost

A disk that has lost more than 16 MiB of its data in place no longer starts, even without its peer; `export --zero-unreadable` saves the rest.
Every start walks the map once more, and reads 256 more blocks. A start on copied files reads all their data first, which takes about as long as the copy did, and the node serves nothing meanwhile. With `attach`, its clients go on through the peer.
That repeats at each start until the node has met its peer. It was not measured on a large store.

## Attempts that failed

The sample first looked only for zeros. An independent tester passed it with an unfinished `dd` onto a used disk.

Comparing hashes at the meeting was considered and not built. It would not cover divergence copies, nor a node whose peer is gone.

## Changed tests

`a_slot_beyond_the_file_is_only_a_damaged_block` asserted the bug. It is now `a_file_that_ends_before_its_last_slot_can_be_read_but_not_started`.
