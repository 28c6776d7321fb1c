# K11: A forged log causes a panic (N471)

Status: fixed
Found by: an independent test of the store by fuzzing.

## How it showed

A panic in `Commits::close`.

## Cause

The zones after the log's end repeated, or were not reserved.

## Fix

The start refuses such a log. The fix has had no independent test.

## Test

A seed of the fuzzers.

## Cost

None.
