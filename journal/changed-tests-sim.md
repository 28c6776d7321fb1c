# Changed tests: the simulator's oracle, schedules and planted bugs

The oracle was rewritten for [fetch, then switch](fetch-then-switch.md). The old one is `crates/sim/src/oracle` at 3511fa8.

## The oracle's checks

| At 3511fa8 | Now |
|---|---|
| A read returns one of the cell's candidates, and pins it | The same (`Version::objection`, `pin`). Added: no connection sees a block go back, and recovery's result is pinned too |
| A block is never torn; extents are right; marks show in extents | The same |
| A sampled power loss leaves the volume right, but only on a disk that had been level | The same on every disk, at every start, before every replacement and at the end. Added: the copies, and that every write which this disk owes is in some version on it |
| The bitmaps cover all that differs (read from the node's sets) | Gone, since no set is read. A lost mark shows as a stale read or a failed audit; `lost-mark` is still caught |
| A resync plans no more blocks than were written lately | The same bound, on the bytes that `status` says were sent |
| No automatic verdict when both wrote; no divergence when one did | The same, from what `status` says (`check_may_follow`, `check_divergence`) |
| `OldDisk` or a refusal only after a replaced disk | The same. A promotion or a forgotten history also allows `OldDisk`, and a promotion a refusal |
| The loser's copy holds its volume, never changes, and lasts until released | The same |
| A confirmed `resolve` was obeyed | The same by its effects. While several orders are open at once, it may be any of them with that loser |
| A doubt copy holds the volume's blocks, and the newest eight last | It never changes, and lasts until it is released or expires. Its contents are not checked cell by cell, but no acknowledged write may now depend on one |
| Forks, whole images, seals and debts | Gone with the mechanism. A node that is behind must show none of its peer's writes until it switches |
| Each error has an excuse | The same, but none lasts for the rest of a run. Missing blocks no longer excuse EIO, and a failed disk does not while its peer is in reach. New errors and closed connections have their own |
| No false report of damage | The same, in the world instead of the oracle |
| No leaked slots (read from the store) | `used_bytes` must equal the blocks that an export visits |
| At most 32 generations | At most `history_generations`, as far as `status` shows them |

[An independent check](simulator.md#an-independent-check) found more checks weaker than this table says, tightened most, and lists what remains.

**One check was knowingly made weaker.** A backup restored *by copying* had to be recognised, so the peer's last mirrored writes could not leave the volume.
Now they may, as after a rollback in place, but only for an ordinary copy. Before, a doubt copy was enough.

**A pair that merges by itself** says `resyncing` while it is diverged, so until it is `connected` the oracle cannot tell whether it has merged,
and allows both. The old oracle was told by a notice.

## Schedules and tests

- `--debts` is replaced by `--switches`: flaps in mid-resync with clients on the target, decisions cut half way, lost disks, late writes and a target without room.
- `so_do_the_seeds_that_once_failed` is deleted. A seed names a run only while the core and the schedules stay the same, and both were rewritten. Its bugs have named incidents.
- `Revert` and `force` are replaced by `Promote`, `Accept` and `Empty`. A quarter of the seeds replace a second disk before the pair has recovered from the first.
- The search has three more situations: clients on a resync's target, a failed disk that is replaced, and a write that sat through a pause.

## Planted bugs

Those of seals, forks, write-offs, head starts, debts, `--force` and `revert` went with the code. `no-promotion` is now `not-applied-again`, `no-doubt-copy` is
`rollback-in-a-doubt-copy`, and `revert-answered-early` is `promote-answered-early`. The others are planted in their new places.
