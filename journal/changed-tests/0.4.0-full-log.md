# Changed tests of 0.4.0: an audit log whose disk did not stay full

`a_full_disk_stops_neither_sales_nor_decisions_and_the_log_catches_up_after_a_kill` failed once in CI: the log had an entry that it should have had no room for.

## The cause

The test filled the disk once, just after a load. About 16 s after a load, the store begins to give back the room of its own log, at 1 MiB in 0.4 s. The test usually reaches its check after 11 s, and took longer there.

A pause of the test's process shows that, with the disk's free blocks and the files' sizes sampled every 5 ms:

| The check comes after | Free blocks before it | Result |
|---|---|---|
| 11 to 15 s, 10 runs | None | Passed |
| 18, 23 and 34 s | 256 after 17 to 18 s, as `data/log` shrank by as many; then the audit log grew | Failed, 3 of 3 |

So the product was right, and the set-up was wrong.

## The change

The audit log now lies on a second file system, which nothing else uses, and both are filled. The workload and the checks are the same.

The other tests that fill a disk were read. Each either writes until it is refused, expects success, or lacks thousands of blocks for a few seconds. None depends on one block.

## `a_volume_is_emptied_only_if_the_other_then_fits`

[Checked by somebody who did not write it](0.4.0-third-check.md).

It gave up after 24 MiB had been added, and failed once under load. The volume needs 49.5 MiB with its margin, and the
node holds 27.3. Files grow in steps of 8 MiB and leave 2% free, so 24 MiB buy only two steps. That is enough only if the
log has 6.1 MiB to give back. In six runs under load it had from 6.1 to 13 MiB. The failing run's figure was not recorded.

The bound is now 24.5 MiB, which buys the third step, and there the test waits for the next reading of the free space.
It still empties at the smallest size that is accepted, and demands that the volume then fits.

## `of_two_programs_that_were_open_before_only_one_writes_after_a_restart`

[Checked by somebody who did not write it](0.4.0-third-check.md).

Both programs had written, and the test demanded that the one with the stale cache went on. Since Q6, `set access=exclusive`
fences that one at once. Now neither has a stale cache, so both are still holders at the restart, and only one may write.
