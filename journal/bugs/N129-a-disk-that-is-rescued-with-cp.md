# N129: `attach` of a disk that was rescued with `cp` diverges a pair with one writer

Status: fixed
Found by: an independent tester of the operator's tools.

## How it showed

A node's disk went out under load, and its holder went on through the peer. The operator copied `data/` to a new disk, and ran `attach`. In 6 runs of 60 the pair diverged, and the holder got EIO. Nothing was lost.

## Cause

Files that were copied may be a backup, which does not show what became of its writes in flight. So those count as written, and one of them had reached only that disk.

## Fix

A daemon that has run all along knows which writes were in doubt on its last disk (`seen_in_doubt`). For those, a copy of the files is no sign of a backup. Every other sign still counts, and so does this one for all other writes.
If such a write leaves the volume, it goes into a copy of writes in flight, as it would from the original disk.

## Tests

`a_disk_that_is_rescued_by_copying_does_not_diverge_over_its_writes_in_flight` fails without the fix. The tester's case passes.

## Cost

There is none. A daemon that is restarted before the nodes have met knows nothing of this, and then needs a `resolve`, as [the lesser bugs](../../testing/limits.md#lesser-open-bugs) say.
