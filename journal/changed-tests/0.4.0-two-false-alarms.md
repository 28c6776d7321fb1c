# Changed tests of 0.4.0: two false alarms of the simulator

[Checked by somebody who did not write it](0.4.0-third-check.md).

- [U604](../bugs/U604-a-snapshot-has-an-unanswered-write.md): a snapshot may also be what its node served when it first listed it.
- [Q200](../bugs/Q200-the-simulator-holds-a-new-memo-to-the-old-ones-saves.md): a replaced memo is no longer held to the saves of the file before it.

## Two more, after the schedules had shifted

[Checked by somebody who did not write it](0.4.0-third-check.md#from-b3401074-to-334c9366). The first makes the oracle wider.

- Seeds 570 (`--lasting`) and 11000000000187: a half-filled node follows a forced promotion, as [Q11](../bugs/Q11-a-promote-stops-a-node-that-is-being-filled.md) now lets it. The oracle let it leave to a copy only what the
  peer's volume could not have, and a forced promotion may have anything. So it demanded a write of the promoted volume that the operator had put aside. After a promotion, the node may now
  leave whatever that volume need not have. The copy must still have it.
- Seed 25000000000098 was [a needless refusal](../bugs/N74-needless-refusals.md#a-write-gives-way-to-an-old-disks-discard). That is fixed, and the allowance for it is gone.
