# Checks of 0.4.0: backups at head office, bases and `recover`

By a tester who wrote none of them, in about a quarter of an hour. Every target was `file://`.
The bugs, U220 to U226, were first guessed from the code, and then shown. Both in the backups lay in whose backup counts, and none in the data.

## What held

- **Three random runs of 45 s on a real pair,** drawing from writes, trims, cuts, kills, resolves, merges, `promote`, `grow`, `restore`, a disk put back, snapshots and prunes.
  They sent 42 backups, and `check` passed after each prune and at the end. Those of the volume were restored by the manual's recipe and compared with an export, when sent and after each prune,
  and the copies after each prune and at the end. None differed, and a connected pair's new backup was always the only current one. Runs so short meet each rare step a few times at most.
- **Composite foreign keys in another order, and cycles,** in both databases: exactly the rows that hang on a conflict were held back.
- **The bases** of a merge's copy, and of a later cut, were exact on both nodes.

## Limits that were seen

- After a merge's loser was promoted, the base lacks that side's blocks, which both versions have. [The reference](../docs/reference.md#the-base) says so, and now the page on `recover` does too.
- From the code only: if a rebuilt pair loses the node that ran `restore` before the first backup, the other refuses to send until `--adopt`.
  And a copy whose objects are damaged is sent again only after `prune --drop`, and not by `run --full`.

## Not tried

S3, long chains, partial and in-flight copies, both disks put back at once, and `recover` through the command on real daemons: its cases ran on plain folders, with the real databases.
