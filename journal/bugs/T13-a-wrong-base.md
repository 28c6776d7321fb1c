# T13: `--since` takes a short, compressed or unrelated base

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

The export exited 0, and the chain restored wrongly or not at all.

## Cause

Whatever was not qcow2 passed for the raw base. The tests gave only right bases.

## Fix

Each file at hand must be whole, and the base of the named snapshot. A raw base without the mark that `export` leaves is compared with the snapshot, which costs a full read.

## Test

`an_increment_lies_over_no_short_compressed_or_unrelated_base`.

## Cost

A raw base that was piped, copied or committed to is read in full at each export that lies directly over it.
