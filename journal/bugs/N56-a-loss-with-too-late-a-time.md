# N56: a loss is given with too late a time

Status: fixed
Found by: the simulator, once it checked the time of a loss.

## How it showed

A loss said that writes were missing since a time that was later than some of them. An auditor would have looked for too few sales.

## Cause

The time was when a surviving volume had last been level. But a pair can be level without an acknowledged write: after its loss has been reported, or while the only memo that names it is in a backup. If that write was then missed again, and its generation was unknown, nothing earlier was left.

## Fix

The time travels with the memo that names the writes. The memo keeps when the last volume that had its stamp was level, and the same for the writes that it watches. The hello carries the earlier of the two, for whatever the volume lacks, and no loss is given a later time (`missed_since`).

A loss could also grow under its name. It is named by its last writes, and while both nodes were outdated, their disks could go further back with no new report. Each meeting now gives such a loss the earlier time, takes away a size that no longer holds, and logs it again (`widen_losses`).

## Tests

Without the fix, the stories `a-loss-that-is-found-again-keeps-its-time`, `a-loss-is-older-than-the-last-level-pair` and `writes-that-are-lost-twice-keep-their-time` fail with 32, 24 and 25 of their 64 seeds. With it they pass. `a-loss-grows-under-its-name` (42503375 `--swarm`) fails with 6 without the last part. No test has a size that is taken away.

## Cost

The memo of format 3 has two more fields, and the hello of protocol 14 one. A time may be earlier than it need be. A node that was outdated when it was upgraded from memo format 2 gives its loss without a time.

## Attempts that failed

A time for the stamp alone left the third story failing, in which the writes were only watched.
