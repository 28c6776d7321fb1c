# From a divergence to the missing rows

## The problem

It took 27 commands to reach the losing side's rows in PostgreSQL, and nothing named a file. A bulk release destroyed copies that nobody had read.

## `mount`

nbdkit's `cow` filter, nbdfuse and a loop device do the work, as they did in the runbook. The kernel's NBD client with dm-snapshot needs two modules, and devices to tidy up. A writable branch in the store would take room from the sales.

- The daemon speaks NBD over the control socket for it, since the clients' port may demand a certificate.
- The FUSE mount is detached as soon as the command has it open. So any unmount or kill ends both programs, and no state is kept. Detached any later, it outlasted an interrupted `diff --files`.
- It is mounted with `nosymfollow`. A tablespace or `pg_wal` that is a link would otherwise lead the copy's recovery into the live database.
- The package only recommends these tools, so that `dpkg -i` still upgrades a depot that lacks them.

## `diff --files`

Mapping blocks to names, as `debugfs icheck` does, misses what is only in the journal, and cannot name a removed file. So the kernel mounts both sides, FIEMAP says whose blocks a side wrote, and the two trees are compared. That covers XFS too. The common version is gone, so times decide between "added here" and "removed there".

Wrong guesses, each found by trying it:

| Guess | What broke it |
|---|---|
| A block belongs to one file | A small ext4 has blocks of 1 KiB, and `inline_data` has none |
| A file with old blocks is old | `cp` shares them on XFS |
| A change is no older than its side's first lone write | It waits in the cache |
| A name that one side lacks, for an old inode, was removed there | A new hard link |

A million files of one byte, on each side, on a machine with a load of about 50: 60 s and 183 MiB with a thread for each side, and 25 s and 422 MiB with four. Each is one run.
The kernel takes 95% of the time, and 58% goes to `statx` as it loads the inodes. On an idle machine three runs hit a limit of 50 s that included the set-up, so there is no quiet figure.
A reader of ext4's tables in user space should be several times as fast. `mount` took 0.16 s on that volume, and `settle` 0.1 s.

## `settle`

A settlement is a note beside the copy. Each node sends all of its own at every meeting, and the later of two stays. So it needs no link, and reaches a new disk. If both disks go back it is forgotten, which only keeps the copy for longer.
