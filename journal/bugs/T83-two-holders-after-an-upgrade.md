# T83: Two programs write to an exclusive volume after an upgrade

Status: fixed
Found by: an independent test of the fix for T21.

## How it showed

Two QEMUs had the volume open as 0.2.0 made it exclusive. The nodes were upgraded before either wrote. Both went on writing.

## Cause

0.2.0 saved no `has_rivals`, so the first write passed over holders that were not connected. An idle QEMU reconnects only at its next request.

## Why the checks missed it

T21's test restarts the same release.

## Fix

The daemon looks up the program of each remembered client (`Node::find_programs`), and the first write fences those of other programs. So `has_rivals` has gone, and a restart is the same as an upgrade.

## What else was tried

Nothing. To fence every absent holder would also fence one program's idle workers.

## Test

`of_two_programs_that_were_open_before_only_one_writes_after_a_restart`, which now finds no more in the memo than 0.2.0 saves.

## Cost

None.
