# Q487: A sale that only a failed disk still has goes to a copy of writes in flight

Status: open
Found by: fresh schedules, as seed 9812808. It has not been tried on real daemons.

## How it shows

A node acknowledges a mirrored sale, and its disk fails at once. It sells on through its peer, whose whole machine is then rolled back to before that sale. The node starts again with its disk.
Both nodes report a loss, as they must for the later sales. But the first sale, which that disk has, leaves the volume for a copy of writes in flight.

## Cause

Presumably the disk failed before it had recorded the peer's confirmation, and the memo's later writes do not vouch for the sale. That has not been checked.

## Fix

None was tried.

## Test

The story `a-failed-disk-keeps-a-sale-that-a-rollback-took`, with two `known` lines.
