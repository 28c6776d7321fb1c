# Changed tests of 0.4.0: two false alarms of the simulator

[Checked by somebody who did not write it](0.4.0-third-check.md).

- [U604](../bugs/U604-a-snapshot-has-an-unanswered-write.md): a snapshot may also be what its node served when it first listed it.
- [Q200](../bugs/Q200-the-simulator-holds-a-new-memo-to-the-old-ones-saves.md): a replaced memo is no longer held to the saves of the file before it.

## Two more, after the schedules had shifted

[Checked by somebody who did not write it](0.4.0-third-check.md#from-b3401074-to-334c9366). Both make the oracle wider.

- Seeds 570 (`--lasting`) and 11000000000187: a half-filled node follows a forced promotion, as [Q11](../bugs/Q11-a-promote-stops-a-node-that-is-being-filled.md) now lets it. The oracle let it leave to a copy only what the
  peer's volume could not have, and a forced promotion may have anything. So it demanded a write of the promoted volume that the operator had put aside. After a promotion, the node may now
  leave whatever that volume need not have. The copy must still have it.
- Seed 25000000000098 (`--with trims,early-writes --restores`): a leader's write waits 0.5 s for a hung memo, and is refused where the peer has discarded holes. A write that a memo holds up is late on any node, but the oracle
  knew that only of a node that writes through its peer. It now allows the refusal on others too, only in blocks of the peer's discards. The discard was an old one, so this is
  a case of [the needless refusals](../bugs/N74-needless-refusals.md).
