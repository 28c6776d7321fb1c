# R1a: the size of a loss is too small if the writer's memo is itself a backup

Status: fixed
Found by: an independent tester of the fix for R1.

## How it showed

Server b was down, and a sold alone. a's system was backed up after 3 of those sales. a was lost after 3,003, and rebuilt from that backup with a new data disk. Both nodes gave the loss as "up to 3 blocks".

## Cause

A size came from the writer's memo. Nothing shows that this memo is a backup: a run in which a stopped at that moment, and lost only its data disk, leaves the same bytes.

## Fix

No count that has been read from a disk gives a size. An extent is *unbroken* only in the memory of a process that has seen the pair level, and has run ever since. The hello says so, and both nodes give the size as unknown otherwise.

Nothing less will do. In one run a node sells 3 blocks alone, is backed up, sells 3,000 more, and is rebuilt from the backup with a new data disk. In the other it loses its data disk at the moment of the backup. Every disk has the same bytes, whether the peer was down or cut off.
The same holds if the restored node sells on, and its disk fails later.

A machine that is restored with its memory takes that flag back with it. The size is then that of what went with its disk. Its first life's unheard writes went with the machine, which is a limit in the guarantees.

## Tests

`losses::a_loss_is_not_understated_if_the_writers_memo_is_a_backup` was expected to fail, and now passes. `a_loss_is_not_understated_if_the_writers_memo_is_a_backup_that_has_run` was seen to fail without the fix. Both are in the simulator.

## Cost

Most losses are now of unknown size, and count as the whole volume in `unaccepted_loss_bytes`. One has a size if the disk fails under a daemon that keeps running, and is replaced with `attach` or given up with `accept`. The time since which writes are missing is still given. The hello has one more flag.

## Changed tests

Each of these wanted a size in the second of the two runs.

- `a_loss_keeps_its_size_while_the_other_disk_is_current` replaces the disk with `attach`, and still wants exactly 3.
- `memo::a_loss_outlasts_the_next_disk_...` and `memo::a_late_memo_...` restart the writer, and now want exactly "unknown". All else in them is unchanged.
