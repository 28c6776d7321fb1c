# Bugs of 0.2.0 without a file of their own

The states are those of release 0.3.0. K24, K27, K38, K43, K44 and K54 have since been [checked, and are limits](../limits-checked.md).

These K bugs have no file:

| Bug | State |
|---|---|
| K24 | open by decision: a depot must sell |
| K31 | no bug; see [K28](K28-needless-alarms-after-restores.md) |
| K36 | open; a fix would be a feature |
| K50, K51 | open; they are missed times and sizes, and there was no time for them |
| K54 | open, with an expected failure |
| K56 to K59 | fixed in the documents |

Some K bugs are filed under another number:

| Bug | Filed as | State |
|---|---|---|
| K2, K3 | [T4](T04-a-blip-puts-sales-on-one-disk.md) | fixed |
| K4 | [T22](T22-sales-stop-after-a-burst.md) | no longer shows; not bisected |
| K5, K6, K12, K13 | T26 and T27, T20, T37, T36 | fixed |
| K27 | [N411](N411-a-forwarded-write-leaves-a-copy.md) | open in part |
| K38 | [N70](N70-a-store-that-shares-its-extents.md) | open |
| K42 | [H13](H13-memory-pressure.md) | open in part |
| K43 | [N234](N234-the-only-writer-leaves-as-its-disk-fails.md) | open |
| K44 | [N201](N201-a-stalled-disk-fails-a-newer-write.md) | open in part |
| K45 | [N133](N133-a-guests-late-write-beside-its-hosts.md) | fixed |
| K46 | [N139](N139-a-tcp-client-can-be-asked-only-four-times.md) | open in part |
