# N232: A stopped node exports a disk that went back by its last mirrored sale

Status: fixed
Found by: an independent check with real daemons, just after [carried commits](../carried-commits.md). No release has it.

## How it shows

A node loses power within 20 ms of a mirrored sale, and its data disk goes back too far to be mended. The daemon says `OLD_DISK`, but `export` of the stopped node succeeded, without that sale.

## Cause and fix

It looked only at the watermark, which trails. It now needs the unsure writes too, as a start does. So does a note that is joined to another machine's memo.

## Test

Each rollback that the simulator tries on the side now demands that an outdated node exports nothing once stopped. Without the fix, 14 of 100 schedules fail. The joined note has no test.
