# N88: A node that is paused in a meeting does not look for its peer as it wakes

Status: fixed
Found by: the simulator, with seed 69084443 `--swarm`.

## How it showed

A node with unmirrored writes was paused in a meeting. As it woke it answered a read at once, though it had written nothing since its last link, and its peer was in reach.

## Cause

A node goes straight on after a pause only if it has written since its last session. It judged that by comparing two tips for equality, but a meeting can name the same writes by fewer stamps.

## Fix

`has_written_apart` asks the history whether the volume has a write that it lacked then.

## Tests

The story `a-pause-in-the-middle-of-a-meeting` fails with 41 of its 64 seeds without the fix.

## Cost

None.
