# Q340: A process that was away from a shared volume keeps its stale cache

Status: fixed
Found by: a review of [Q6](Q06-a-stale-cache-as-the-volume-is-set-exclusive.md)'s fix.

## How it showed

A process lost its connection to a volume with `access=shared`. Another program wrote, and `access=exclusive` was set. The first came back, and wrote from its old cache.

## Cause

A shared volume remembered no client, so the process passed for a new one.

## Fix

It remembers processes just as a volume with `auto` does before it has a layout, and marks each one that another program's write has left behind. The mark bars nobody while the volume is shared.
Tickets stay as they were: one that has been used on a shared volume is void afterwards.

## What is left

An earlier release remembered no client of a shared volume. So a process that was last there before the upgrade still passes for a new one, as an independent tester showed. No fix was built.
`a_process_that_left_a_shared_volume_before_the_upgrade_is_fenced`, in `make test-rolling`, is expected to fail.

## Cost

As with `auto`, a process's opening saves the memo, and its first read waits for that. A write looks through the remembered clients, and each writing process takes one more descriptor. No format changes.
To set `shared` for a while no longer lifts the fence of a process. `hold --unfence` does.

Beyond about 200 processes, those that have been away longest are forgotten, with an audit entry. If all are connected, the next one is let in and not remembered, since a shared volume keeps nobody out.

## Tests

`a_program_that_was_away_from_a_shared_volume_is_fenced_once_that_is_set_exclusive` failed before. `a_process_that_was_away_from_a_shared_volume` runs real daemons, with a write on either node, and a restart.
