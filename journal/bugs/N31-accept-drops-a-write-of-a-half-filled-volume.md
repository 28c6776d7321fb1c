# N31: `accept` drops a write that only a half-filled volume could show

Status: fixed
Found by: the simulator (5000676 `--lasting`).

## How it showed

A new disk was being filled, and its node acknowledged a write through the peer. After a cut, the peer wrote that block again, and its disk was then restored from a backup.
An `accept` on the half-filled node gave up its volume, and the first write was in no version on that disk.

## Cause

Such a write goes into both the volume and the replica, which share its slot. When the block became missing again, the replica took a shared slot for this node's own older data, and made the block unreadable.
`accept` drops a half-filled volume because the copy of the replica has its writes too, and that was no longer so.

## Fix

All data in a half-filled volume came through the peer, so the replica keeps it readable (`add_missing_to_replica`).

## Tests

The story `accept-drops-a-write-of-a-half-filled-volume` fails with all 64 seeds without the fix, and with none with it. The original seed passes.

## Cost

None is expected. It was not measured.
