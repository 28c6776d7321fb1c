# A full disk keeps its copies and its replica

## The problem

Up to 0.3.0 a full disk gave up a copy's surroundings, and then its replica, to keep selling. The peer was thought to have them. If its disk was dead, or died, or a block rotted there, twinvol itself had destroyed the last instance (K10, K18). Asking the peer first made sales fail while it read (K37). That mechanism had needed a fix for N113, N125, N490, T84, T130, T134 and T161.

No rule could satisfy the tests: K10's and `of_two_full_disks` asked opposite things of a node that had heard the same.

## Options

[K9](bugs/K09-a-copy-stops-sales-in-a-cut.md) has the numbers for two disks of one and a half volumes.

| Option | What it risks |
|---|---|
| Give up, as before | The last instance. In a cut it helps only a seller whose name sorts last |
| Give up only what the peer has just read | The same, a moment later, and both nodes stop in a cut |
| Reserve the copy's room at the `resolve` | The pair stays diverged, and the replica pins the same blocks |
| Give up nothing | Sales stop sooner on a small disk. Beside a replica, a full node made 42 sales where its old test demanded 100 |

The last was chosen, since data comes before sales. It removed about 490 lines and two excuses of the oracle.

## Making that state hard to reach

- The manual asks for twice the volume, with the store's share and the reserve. `init` warns of less.
- `COPY_OUTGROWS_DISK` now covers a divergence too. Its time goes by the last ten minutes. The mean since the copy was made hid a peak after a quiet night, and is now only the fallback.

## Making it easy to leave

- `release` needs no link on a node that is full. The first version asked whether a write had failed, which a restart forgets, and the command line still refused. It now goes by the room that is left, from half of the reserve on.
- Two disks that a *divergence* has filled may have no room for each other's last sales. `resolve` then refuses. A disk must grow, or an operator [saves one version elsewhere and releases it](checks-0.4.0-core.md#two-disks-that-a-divergence-has-filled).

## What stays

`versions/regrowing.rs` mends copies that 0.3.0 has shrunk, and `old_formats/db6b3e52-shrunk.tar.gz` was written by that release. `session/surroundings.rs` answers a peer of 0.3.0 that is about to shrink its own. The audit log's two entries stay readable, and `Ledger::peers_disk_is_out` keeps its place in the note.
