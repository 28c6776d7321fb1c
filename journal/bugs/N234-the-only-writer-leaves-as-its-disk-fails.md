# N234: The only writer leaves a slow peer just as its own disk fails or fills

Status: open
Found by: 7 of 22,000 fresh schedules with [the short patience](../impatience.md), at 6df6d17a. None of 28,000 without it showed this.

## How it shows

A request fails with EIO or ENOSPC, although the peer was in reach. Nothing is lost.

## Cause

Not traced. The first trial of that patience had the same failures, when the writer had just left a slow link and so could not serve through its peer.

## Tests

The stories `the-only-writer-leaves-as-its-disk-fails` and `the-only-writer-leaves-as-its-disk-fills` list those failures as known.
