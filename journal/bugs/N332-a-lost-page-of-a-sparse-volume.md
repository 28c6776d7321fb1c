# N332: a lost page of a sparse volume takes all memory

Status: fixed
Found by: the fuzzer `disk`.

## How it showed

Two blocks of one cell of the map are damaged. A start, or an export of the stopped node, then asks for over 100 bytes for each block between the page's first and last. On a sparse 4 TiB that can be 100 GB.

## Cause

Each block that such a page may have named reads as damaged. Slices were measured in the rows that the page had, and not in the blocks that it spans.

## Fix

A slice of a store that is not running spans 1 GiB at most.

## Tests

`a_lost_page_that_spans_a_sparse_volume_is_gone_through_in_small_slices`.
