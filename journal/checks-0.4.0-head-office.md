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

## A second check, with a real store

By another tester who wrote none of it, at 8fc41983. The store was MinIO, and the depot had the manual's key. No backup was wrong, and three small bugs were fixed: U370 to U372.

| Trial | Outcome |
|---|---|
| A chain of 827 backups from both nodes, with trims and zeros, pruned to 300, 101, 7 and 1 | `check` passed each time, in 8 s at first. The 13 that stock tools restored, and the one that `restore` did, equalled a model. The recipe took 96 s for all 827 layers |
| 200 backups on both nodes' schedules under a counting writer, through 12 power losses, 16 kills, 6 cuts, 5 outages of the store, 14 prunes and 7 that were killed | Each of the 36 that were restored was the volume at one moment. The newest never went back, and there was always one current |
| 200 MiB of changes, with the sender killed at 160. The other node went on, also after a resync or with a new disk; or the daemon was restarted | 11 to 28 MiB were sent again |
| The same, with the last backup's snapshot released meanwhile | **All 160 were sent again.** A comparison by hashes leaves out blocks that were rewritten unchanged, so every pack begins elsewhere |
| The store's disk fills | An error, the older backup stays whole, and only the rest is sent once there is room |
| `restore` is killed, or the store dies under it | The volume is unchanged |
| 25 objects, each deleted, emptied, cut short or with a flipped bit | `check` found 24; the other was a whole backup's plan, which nothing needs. The recipe failed or was right, and leaves its unfinished image behind |

Not tried: HTTPS, another server, and the speeds. MinIO lets the depot's key overwrite, as the manual says.
