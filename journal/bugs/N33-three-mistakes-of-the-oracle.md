# N33: three grave failures that were the oracle's mistakes

Status: not a bug
Found by: the simulator (426447 `--holds`, 3980 `--switches`, 403332 `--swarm`).

## How it showed

A restored disk lacked a write, a copy was dropped unasked, and a block was unreadable after a power loss.

## Cause

Each time the oracle had a rule for the case, and missed one way into it.

## Changed tests

- **A backup during `empty`** (`a-backup-during-empty`). In one run the node dies in the middle of an `empty` that it was in a state to obey. In the other its disk is saved at that moment and put back.
  The bytes are the same, so the backup now owes what the oracle already asks of the first disk. The peer owes all that it did.
- **A command that `attach` cuts short** (`a-release-outlives-an-attach`). An operator released a copy, the disk hung under that commit, and `attach` answered the command with `NotServing`. The release was finished at the next meeting, as G17 says.
  The oracle takes that answer from a hung disk for an unknown outcome, but it saw the mended disk first. It now does so for exactly the commands that were under way at an `attach`.
  The answer's words, "this node is not serving", do not tell the operator that the command may yet take effect.
- **A power loss between a restore and the first start** (`a-power-loss-tears-a-restored-snapshot`). It took pages that were written but not yet durable in the snapshot, and the memo named their commit.
  The same bytes are left if those pages were durable, acknowledged and then damaged, so the node must count the block as lost, and did. The rule for pages that were on their way now covers these too, by checksum, and only until that start.
- `every_open_story_still_shows_a_grave_failure` now demands the failure that the story's first line names, where any grave one used to do.
- The story `no-space-without-cause` was varied until 40 of its 64 seeds showed its known failure, where one did.

## Tests

Before the corrections, the three stories failed with 55, 8 and 1 of their 64 seeds. They now pass, and so do the original seeds.
