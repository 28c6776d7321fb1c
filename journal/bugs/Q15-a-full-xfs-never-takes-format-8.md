# Q15: An upgrade on a full XFS never takes format 8

Status: fixed
Found by: an independent tester.

## How it showed

Both nodes first started this release on a full XFS. Room was made, and the stores kept format 7 until their next start.

## Cause

A twin that could not be created got a sealed file in memory for the whole run. The survey for shared blocks failed for want of the same files.

## Fix

Each try at the conversion first creates the missing twins, which take over the descriptors of their stand-ins. The survey passes over a missing twin.

**Cost:** until its next start, such a node makes a commit and its echo durable with two flushes, where one might do.

## Test

`the_twins_that_a_full_xfs_had_no_room_for_are_created_once_it_has`.
