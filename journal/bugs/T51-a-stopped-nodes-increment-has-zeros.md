# T51: A stopped node's increment has zeros for data

Status: fixed
Found by: an independent test of random chains of backups.

## How it showed

A chain restored to wrong bytes, in 6 runs of 6.

## Cause

`changes_now` took the blocks from a view that leaves pages out, and so shows zeros. That view only tells where two versions differ.

## Fix

It looks the changed blocks up in whole pages.

## Test

`a_stopped_nodes_increment_has_swept_data_that_the_older_snapshot_had_overwritten`. The earlier tests compared
no block in the log with one in a page.

## Cost

The pages with changed blocks are read a second time.
