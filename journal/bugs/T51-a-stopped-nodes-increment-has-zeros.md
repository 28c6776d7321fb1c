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

None yet. Two stores that had failed now restore exactly.
