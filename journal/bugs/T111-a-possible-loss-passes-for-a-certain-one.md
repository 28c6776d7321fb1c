# T111: A possible loss passes for a certain one, and hides one

Status: fixed
Found by: fresh schedules, as seed 5001201210073 `--switches`.

## How it showed

Both nodes reported a possible loss of a write that the history had forgotten. One was restored again, and then called that loss certain. Its peer went on calling it only possible.

## Cause

[K14's fix](K14-a-heard-of-write-is-called-lost.md), so no release has this. It made the first possible loss that names writes, and two places took each named write for lost:

- A hello lists those among the writes that its node misses, and the peer took that for proof.
- A write that any open loss named was accounted for. So a certain loss of that write was neither recorded nor taken from the peer, even if it was true.

K14's tests end at the first report, and the schedules need a short history and two restores to get further.

## Fix

A possible loss accounts only for itself. A write that the peer names only in possible losses proves nothing. The hello still lists it, since a release and a reused write number need that.

## Test

The story `a-possible-loss-passes-for-a-certain-one` failed with 38 of its 64 seeds, and now with none.

## Cost

None.
