# A salvage exits 0 with blocks missing

Status: fixed
Found by: a review.

## How it showed

`export --salvage` around a ruined frame of a merge lacked the peer's blocks, counted none as unreadable, and exited 0.

## Cause

Only the ruined frame says what it wrote. The command warned of that, but its exit status was that of a whole image.

## Fix

A salvage that has read around a gap writes its image as before, calls it incomplete, and exits 1. The blocks themselves cannot be had from that disk.

**Cost:** a script has to allow for that status.

## Test

`a_salvage_around_a_ruined_merge_has_both_sides_sales_or_says_that_it_may_not` and `the_lone_writes_after_a_ruined_commit_can_be_salvaged`.
