# N310: A start refuses if two bad sectors lie where the next commit would go

Status: open in part, as [a lesser bug](../../testing/limits.md#lesser-open-bugs): a start still refuses without a current memo
Found by: the simulations, on the [paged store](../paged-store.md). No release has it.

## How it shows

A node does not start, with "unreadable sector", in about one random schedule of 4,000. All of its data is sound.

## Cause and fix

A zone of the log is used again with the sectors that went bad while it held data. Two under the next head were taken for a commit that cannot be read. They now end the log as two blocks of wrong bytes do, are reported, and are written over. A start still refuses if anything vouches for a commit there, if an error passes, or if more than 16 blocks are unreadable. Were an acknowledged commit there, the memo would put it back or find the disk outdated.

## Test

`bad_sectors_where_the_next_commit_would_go`, and `read_errors_that_pass_never_make_a_start_drop_a_commit`. Seed 1446 failed just before the fix, and passed with it.

## Why it was open again in 0.3.0

That fix lost data, as [K19](K19-an-unreadable-end-of-the-log-is-overwritten.md) and
[T116](T116-a-blind-start-drops-commits.md) showed, so a node refuses again. T116 says what else was weighed.
`a_node_starts_although_two_sectors_after_its_log_are_bad` was expected to fail. None of 16,000 random schedules
showed it, and seed 7800386 did. So did one of 22,500 later ones, 88300093 `--swarm`, and seed 461 `--restores` does in `make test`.

## A second attempt

`experiments/withheld-commits.patch` counts a commit as durable only once a later one or the superblocks vouch for it,
unless it has only writes that the memo covers. A start may then pass an unreadable end that hides one commit at most.
The tests of this bug, of [T151](T151-a-dropped-write-was-sent.md) and of T116's rest passed with it, and so did those of T116 and K19.

It was undone, since 7 of the first 720 tests of the simulator failed. In three, a full disk refused sales. In one, a sale waited
during a comparison, and in one the first lone write took a second sync. Two are of a `resolve` beside a full disk.
Their causes were not looked for, and no random schedule was run. So this is no limit of two nodes: withholding fewer kinds of commit may work.

Seeds 19000410000316 and 420001496 `--lasting` show this bug too.

## Cost

Such a node has to be refilled, as for two bad blocks in any other frame.

## The fix in 0.4.0

Each save of the memo says where the last durable commit ends, and [nothing is said of a later one](../named-commits.md). So a start may
write over an unreadable end beyond it. Its test and seed 461 pass. With real daemons, and two blocks of the log that gave EIO, 0.3.0 refused
to start and this release started. A start still refuses if the memo is lost, late or trailing, or was saved by 0.3.0, and if over 16 blocks are unreadable.
