# Q19: A shortened `link_timeout` breaks the lease at a restart

Status: fixed
Found by: an independent tester.

## How it showed

In a cut, `link_timeout` was lowered from 10 s on one node, which was then restarted. It wrote alone after 2 s, while its peer still said `connected`, and read the old block.

## Cause

A start waited for the lease of its present settings. The longer one that was out had been known only in memory.

## Fix

The store has a note of the longest lease that may be out, and a start waits for that. It is raised before a longer one is granted, and lowered once the last of them has run out.
Earlier builds pass over the note. The manual's rule for a stopped node is gone.

**Cost:** one note at the first start, and one for each change of `link_timeout`.

## Test

`a_long_lease_outlasts_a_restart_with_a_shorter_link_timeout`.
