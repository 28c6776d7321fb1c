# N371: A node that has promoted a snapshot can pass for a restored one

Status: fixed
Found by: the simulator, seed 8000830000737.

## How it shows

One node promotes a snapshot, and the copy of its old volume is released before any `resolve`. It loses power, and the other promotes a snapshot too. At their next meeting that one reports a possible loss, though no disk was replaced, and the first counts as outdated until the `resolve`.

## Cause

Shrinking shows that the second promotion is not needed. B promotes while a write of A's is on both disks and unconfirmed. A releases the copy while B is down, and B restarts twice.
So B's last common version lacks that write, and A's has it. A snapshot names no writes, and a release that is heard of at a meeting writes nothing off. Once the copy had gone, nothing showed that B had ever had the write.

## Fix

The memo already remembers the watermark that an `accept` replaces, until the pair is level. It now does the same for the volume that a promotion replaces.

A first try kept the `accept`'s condition that the two have met since they were last level. That changed nothing, since a level pair can promote without meeting.

## Tests

`promoting_snapshots_on_both_sides_raises_no_alarm`, and the story `a-promoted-snapshot-passes-for-a-restore`, which failed with 29 of its 64 seeds.
