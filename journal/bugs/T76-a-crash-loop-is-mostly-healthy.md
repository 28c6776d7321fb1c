# T76: A simple unit in a crash loop is mostly healthy

Status: open
Found by: an independent test of the service's fixes.

## How it showed

`NOT_SERVING` showed in 3 of 52 samples.

## Cause

Each start succeeds, and the count of restarts begins afresh.

## Fix

None has been tried.

## Test

T76 in `testing/open-bugs/scripts.txt`, expected to fail.
