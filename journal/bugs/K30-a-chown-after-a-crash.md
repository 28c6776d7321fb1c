# K30: A `chown` or `chmod` after a crash counts as a restore

Status: open, as [a lesser bug](../../testing/limits.md#lesser-open-bugs)
Found by: a review of 0.2.0's own records.

## Two runs

A node is backed up, and its peer is out of reach.

1. It crashes, and somebody runs `chown -R` on its files.
2. It sells and crashes, and the backup is written over its files in place, with their times.

Both leave the same bytes, inodes, birth times and times of writing, and a new time of change on each file. So a node that serves in the first serves old data in the second. It refuses in both, until it meets its peer or an operator runs `accept`.

## The options

This is no limit of two nodes. The runs would differ if a sale changed something that a restore cannot put back. None of these was built.

| | Why not |
|---|---|
| Each save gives the stamp a new inode, which it names | Every sale waits for the journal of the memo's file system. It says nothing while that disk is out |
| The same, in the cache only | It is void after a power loss, which is the usual crash |
| An idle node leaves the proof of a clean stop | The next sale waits for two syncs of directories, and a busy node gains nothing |
| Record owner and mode, and excuse a change of those | A restore is often followed by a `chown` |

The first was timed by itself, on a busy virtual disk with ext4, in three alternating runs of 300 saves. A stamp that is written in place took a median of 0.12 to 0.29 ms. One with a new inode took 1.1 to 3.2 ms, and needs free space.

The first two would also stop telling that only some of the data files were restored (G62).

## Test

`a_chmod_after_a_crash_is_no_restore` is expected to fail.

## Cost

None, since nothing was changed.
