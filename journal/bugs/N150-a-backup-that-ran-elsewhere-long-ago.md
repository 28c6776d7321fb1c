# N150: A backup that ran elsewhere over 16 starts ago loses what it learnt there

Status: open
Found by: a review of what [N142](N142-an-old-disks-note-is-dropped.md) had left.

## How it shows

A node's backup is started on a spare machine, and gains a fence or a loss there. The node itself is then started 16 times or more, and is given that disk. The fence and the loss are dropped.

## Cause

A memo keeps its first run and its last 16. It takes a note from between them for its own past, if that comes from the same first run.

## Why it is open

A bounded list cannot tell this note from that of a plain backup. To join both would bring back the lifted fences of every old backup, which is the far commoner case. This was considered, and not tried.

## Tests

`a_backup_that_ran_elsewhere_many_starts_ago_keeps_its_fences` is expected to fail.
