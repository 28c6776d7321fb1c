# Q441: On a restored node, a write that sat through a pause fails in any block with data

Status: open, and errs on the safe side
Found by: the simulator, in seed 7405157 `--restores`. 829a8b69 fails the same story. It was not tried on real daemons.

## How it shows

A node is restored from a backup, starts, and stands still for a second before it has caught up. A write that waited in its socket then fails, although nobody has written that block since the backup.

## Cause

After its switch, a node refuses a late write in every block that its replica has as changed (`Writes::switching`). The peer's marks count from a version that the backup lacks, so it lists every block with data as changed.

## What is left

No fix was built. To refuse only the blocks whose bytes differ would be wrong: the peer may have acknowledged a newer write of the same bytes, and the late one would land on it.
The peer would have to send what it wrote alone as a set of its own, which changes the protocol.

## Test

The story `a-write-is-late-on-a-restored-node` lists the failure as known.
