# T83: Two programs write to an exclusive volume after an upgrade

Status: open
Found by: an independent test of the fix for T21.

## How it showed

Two QEMUs had the volume open as 0.2.0 made it exclusive. The nodes were upgraded before either wrote. Both went on writing.

## Cause

0.2.0 saved no `has_rivals`, so `oust_rivals` passes over holders that are not connected at the first write, and never looks again. An idle QEMU reconnects only at its next request.

## Why the checks missed it

T21's test restarts the same release.

## What was tried

Nothing, for lack of time. To fence every absent holder would also fence a single program's idle workers, in an ordinary upgrade. A fix must compare each saved holder's run with the writer's as it comes back.

## Test

None in `make test`. To see it, follow `of_two_programs_that_were_open_before_only_one_writes_after_a_restart`, with 0.2.0 before the restart.
