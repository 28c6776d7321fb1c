# Q395: A mirrored sale that goes bad beside a dead disk leaves no entry

Status: fixed
Found by: an independent tester.

## How it showed

One disk died. A mirrored sale then went bad on the other, and was written over, as `BLOCKS_LOST` advises. No log had `lost`, and the audit exited 0.

## Cause

The node took the peer to have each block that it had once had, although it could not be asked.

## Fix

Any hole is logged before a node writes over it by itself (`versions/unreadable.rs`).

To heed only a peer's dead disk would not do, since a peer that is gone may have lost its disk untold.

## Cost

An entry, and a case that needs `--accept`, also if a hole is written over in a cut while the peer has the block.

## Test

`a_mirrored_sale_that_goes_bad_is_logged_if_it_is_written_over_before_the_peer_is_asked`
