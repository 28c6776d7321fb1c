# N59: A node does not start on a backup from just before a commit's sync

Status: fixed
Found by: the simulator, with seed 52007879 of `--swarm`.

## How it showed

A running node's disk was backed up, and restored a moment later. The node refused to start: "the file `blocks` lacks some of its data".

## Cause

The backup had the last commit's frame, but neither its data nor the growth of the file that the same sync was to cover. The memo, which was newer, knew that commit to be durable, so it was kept ([L21](L21-damage-to-the-last-commit.md)).
Its slots lay beyond the file's end, which passed for a copy that had not finished. No slot was given back in that run, so H10's fix had no part in it.

## Fix

If only the damaged blocks of such a commit lie beyond the end, the start extends the file. They are then reported and mended like the commit's other damaged blocks. Any other slot beyond the end is refused as before.

## Tests

The store's `a_last_commit_that_was_durable_may_lie_beyond_the_files_end_but_no_earlier_one` fails without the fix. The seed passes.

## Cost

None.
