# U131: A start is refused if one stretch takes a torn commit and all the log after it

Status: fixed
Found by: the store's model, once its timing had changed.

## Cause

If none of the log beyond its end could be read, the disk passed for failing, unless the ring showed that no commit followed. The echo of a torn commit kept the ring from showing that.
It takes a stretch that is longer than the zones ahead, which only a miniature has. Nothing was lost.

## Fix

An echo that can be read shows that the disk works. The owner then decides, as for any unreadable end.

## Test

`a_store_with_twins_agrees_with_its_model_through_bad_stretches_too`.
