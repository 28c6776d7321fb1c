# Q10: A snapshot's `uri` opens the next snapshot of its name

Status: fixed
Found by: an independent tester.

## How it showed

Monday's `uri` was `depot@daily`. After a release and a new `snapshot daily`, it gave Tuesday's data.

## Cause

The `uri` had the id only from the second use of a name on.

## Fix

It always has the id. The name still opens. **Cost:** none.

## Test

`a_snapshot_whose_name_was_used_before_is_read_in_any_order_by_its_uri`.
