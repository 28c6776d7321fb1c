# N371: A node that has promoted a snapshot can pass for a restored one

Status: open
Found by: the simulator, seed 8000830000737.

## How it shows

One node promotes a snapshot, and the copy of its old volume is released before any `resolve`. It loses power, and the other promotes a snapshot too. At their next meeting that one reports a possible loss, though no disk was replaced, and the first counts as outdated until the `resolve`.

## Cause

Not confirmed. A snapshot names no writes, so its promotion has no parents. Once the copy is gone, the node may show nothing of what its peer has seen on it.

Shrinking shows that the second promotion is not needed. B promotes while a write of A's is on both disks and unconfirmed. A releases the copy while B is down, and B restarts twice.
So B's last common version lacks that write, A's has it, and a release that is heard of at a meeting writes nothing off.

## Test

`promoting_snapshots_on_both_sides_raises_no_alarm` is expected to fail. No fix was tried.
