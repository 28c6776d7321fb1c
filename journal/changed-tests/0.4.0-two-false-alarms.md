# Changed tests of 0.4.0: two false alarms of the simulator

[Checked by somebody who did not write it](0.4.0-third-check.md).

- [U604](../bugs/U604-a-snapshot-has-an-unanswered-write.md): a snapshot may also be what its node served when it first listed it.
- [Q200](../bugs/Q200-the-simulator-holds-a-new-memo-to-the-old-ones-saves.md): a replaced memo is no longer held to the saves of the file before it.
