# L14: One damaged block of metadata costs all the lone writes

Status: fixed
Found by: the review of fd06d48.

## How it showed

After one flipped bit in the checkpoint or the commit ring, or one unreadable sector even in an unused part of the ring, a node did not start and `export` failed. None of 3,000 lone sales could be read.

## Cause

Frames had a hash and no redundancy, and recovery gave up if one large read failed.

## Fix

Each commit and each frame of a checkpoint ends in a parity block. Recovery reads around bad sectors, and makes any one block of a frame again. A start rewrites every block that differs from what was
written, including the padding and the parity, which the hash does not cover, and any unreadable block of the ring.

The start reports what it mended, and a damaged superblock too: in the log, in `damaged_blocks_total`, and as `DAMAGE_SEEN`. A mend in a commit that nothing vouches for is not reported, since any crash may tear that.

A store of format 3 is refused untouched. The message and the guide give the way forward, which was run with the binary of fd06d48: the old version runs the refused store again, exports it, and the new one imports that.

The fuzzer forges frames of both kinds again, and fails if it finds none of either. It was run on 3,000 random inputs, without coverage guidance.

## Tests

`damage::a_damaged_block_of_metadata_costs_no_lone_write_and_is_mended_and_reported` and `starting::a_store_of_format_3_is_refused_untouched_with_the_way_forward` fail on fd06d48.
In the store, `any_one_block_of_the_ring_or_the_checkpoint_may_be_lost_and_a_start_mends_it` and `a_mended_commit_is_reported_unless_a_crash_may_have_torn_it` were not run without the fix, since they need its interface.
The three original cases pass.

## Cost

The format is 4, and there is no upgrade in place. A small commit writes 8 KiB to the ring instead of 4, in the same operation. The speed was not measured.
Damage to two blocks of one frame still stops the start, and most commits are two adjacent blocks.

## Changed tests

The store's tests of a refused or dropped commit, and of a refused checkpoint, now spoil two blocks of the frame instead of one, since one is mended. They assert the same outcome as before.
`a_flipped_bit_in_any_page_of_metadata_is_never_served` now demands that no start is refused, which is stricter.
