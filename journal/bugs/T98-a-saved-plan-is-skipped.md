# T98: A saved plan for a named copy is skipped

Status: fixed
Found by: an independent test of the clients and the fleet.

## How it showed

Run with only `--plan`, as the manual shows, it exited 0 and released nothing.

## Cause

The saved plan only narrowed a new one, which the missing `--copy` left empty.

## Why the checks missed it

They repeated the options.

## Fix

A copy that the saved plan destroys counts as named.

## Test

`a_saved_plan_releases_the_copy_that_was_named_for_it` failed before.

## Cost

None.
