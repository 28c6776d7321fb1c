# Can the checks fail? Planted bugs

A check that has never failed proves little. `make planted` turns on each bug of
`scripts/planted-bugs.toml` alone, and runs 300 seeds of the simulator's random schedules, the named tests (the
simulator's incidents and stories, and the store's) and then more seeds, until one fails. With `FLAGS='--drill 1'` it runs the drill too.

A bug's `test` is tried before all that, to save time. [The last run of the whole list](checks-0.4.0-last.md#the-planted-bugs) found three that nothing caught.

A failure that is there with no bug planted catches nothing ([Q472](bugs/Q472-a-planted-bug-is-caught-by-another.md)). The row with no bug now fails, by [Q470](bugs/Q470-a-late-write-after-a-short-hang-of-the-memo.md).

A bug is one exact text substitution in a scratch copy of the tree. Cargo features or switches in the product
would have put the bugs into its source, and patch files break on every nearby edit. `make test`
fails if a substitution no longer applies exactly once, or does not compile.

A build for each bug took about half a minute, which is 45 minutes for the list. So the scratch copy now gives a function a second
body for each of its bugs, and a variable chooses among them. One build serves all, and a bug that no longer compiles shows at once: two did not.

## Under the five rules

`scripts/planted --seeds 3000 --jobs 4 --threads 2` at 08b783c took **4 minutes 18 seconds**, with an incremental build, on a machine that was overloaded.
With no bug, all passes. **All 88 bugs are caught**: 67 by a random schedule, and 21 by a named test. The drill was not run on the list.

Fourteen older bugs had to be planted again. Where the mechanism was gone, the nearest one took its place, and three changed their names:
`never-outdated`, `superseded-holder-kept` and `in-flight-overwritten`. These eighteen are new:

| Bug | Caught by |
|---|---|
| `memo-ignored`, `guests-stamp-not-raised`, `memo-not-inherited` | Seeds 3, 3 and 79 |
| `peers-stamp-ignored`, `loss-not-in-the-memo`, `clients-outlast-a-loss` | Seed 5 of `--switches` |
| `hold-granted-to-both`, `gone-never-fenced`, `superseded-not-fenced` | Seeds 9, 53 and 100 of `--holds` |
| `copy-counts-as-mirrored`, `replica-given-up-without-proof` | Seeds 133 and 156 |
| `guest-does-not-wait`, `lone-write-does-not-wait`, `fetch-takes-the-reserve` | Named tests |
| `stamp-not-raised`, `lost-copy-not-recorded`, `copy-shrunk-without-proof`, `absent-replica-given-up` | Only the incidents in `narrow.rs` |

`promote-shows-the-old-volume`, which once passed 10,000 schedules, now fails seed 55 of `--swarm`.

- **`lost-copy-not-recorded` and `copy-shrunk-without-proof` passed the first 400 seeds and the quick incidents.** Each got an incident. The first needs both disks to go
  while the memos and the volume's writes stay. The second needs two copies, a promotion of the older one, and a full disk.
- **The first `replica-given-up-without-proof` was no bug.** It took out the check of the history, but every meeting has already left a replica that the peer lacks.
  It now drops the replica without the link.
- **The first 300 seeds miss `no-doubt-copy` and `doubt-copy-of-the-new-volume`**, which 16 and 13 incidents catch. The schedules are weak on copies of writes in flight.

## Under fetch-then-switch

`scripts/planted --no-named --seeds 6000` at 545deae tries the three kinds of schedule in turn. With no bug, all pass. **The random schedules catch 39 of the 43.**
The drill was not run on them.

| Bug | First seed |
|---|---|
| Recovery ignores the hash chain; a run of over 256 blocks is misplaced; a full slice loses a block | 1,703; 347; 347 |
| Rule 1: `fetch-into-volume` | 13 |
| Rule 2: `peer-writes-volume`, `switch-announced-early` | 13, 31 |
| Rule 3: `switch-with-a-hole` | 2 |
| Rule 4: `no-copy`, `replica-dropped` | 4, 41 |
| `reuse-under-read`, `copy-readers-sent-away` | 663 of `--restores`, 4,320 |
| 28 others | By seed 185 |
| `no-vouching-in-a-lull`, `early-deed`, `forgotten-deed` | Missed. Named tests catch them: 1, 3 and 7 |
| `switch-trusts-the-verdict` | Missed, since it takes a peer that lies. One named test catches it |

Nineteen more were added by [an independent check](simulator.md#an-independent-check), which says what catches each.

## Result under the first design

**All 15 are caught by the random schedules, and by a named test. The drill catches 10 in one pass, and 12
in four.** With no bug, all three pass. Measured at 6569264, in 5 minutes on 8 cores of a busy machine. Seeds
are tried in order, up to 30,000. One pass of the drill is every scenario once, about 27 rounds; its
numbers are those of `crates/drill/PROMISES.md`.

| Bug | First seed, and the oracle's complaint | Named tests that fail | Drill |
|---|---|---|---|
| No sync | 0: the log would not survive a power loss | 83 | Round 6, 14 s: 4, 7 |
| Reply before the peer's | 1: a power loss on the peer would lose it | 59 | Round 4, 11 s: 1, 15 |
| A lost mark | 1: acknowledged alone, but unmarked | 59 | Round 2, 4 s: 1, 8, 12, 13 |
| No promotion at a cut | 1: acknowledged alone, but unmarked | 10 | Round 5, 11 s: 20 |
| Early slot reuse | 0: a power loss would bring back old data | 1 | Missed, also in four passes* |
| Slot reuse under a read | 10,879: a sound block is found damaged | 1 | Missed |
| Reversed direction | 7: an acknowledged write is gone from a disk | 10 | Round 2, 4 s: 1, 3, 8, 12 |
| A stale resync block | 6: a stale read | 3 | Round 2, 5 s: 1, 8, 12, 13 |
| No copy before overwrite | 9: writes overwritten, and no copy | 12 | Round 5, 12 s: 22 |
| A copy that does not keep its blocks | 9: a wrong read from the copy | 12 | Round 7, 19 s: 22, 23 |
| Forgotten seal: a lone adoption is not undone | 1: a sound peer is refused | 6 | Missed; then round 94, 325 s: 22* |
| Forgotten seal: the old marks are dropped | 1: acknowledged alone, but unmarked | 56 | Missed; then round 45, 139 s: 13* |
| No doubt | 1: a block differs, unmarked | 8 | Round 6, 14 s: 13 |
| No fork flag | 194: automatic, although both wrote | 2 | Missed, also in four passes* |
| Skipped checksum | 0: torn data would be recovered | 45 | Round 15, 37 s: 5, 12 |

\* Four passes, at f9ab716.

## What it showed

- **Early slot reuse had no named test**, and at 159e42f the first seed to catch it was 470. It now has
  `a_freed_slot_waits_for_a_commit_that_vouches_for_its_freeing`.
- **Slot reuse under a read** escapes the 3,000 seeds of `make test`. There, the store's unit test holds it.
- **The drill is weak at narrow windows.** It needs a power loss between the two adoptions, or inside one
  particular commit. For the fork flag it needs a source that stays quiet after a cut resync, and `cut-resync`
  always makes the source write. For those bugs the evidence is the simulator's.
- **A new incident for the stale resync block passed with that bug planted**, and was deleted. `s19` fails.
- Five more bugs were planted once, to test the new incidents for the design's rules: the shorter log wins, blocks
  in flight do not go first, fetches use the bulk lane, the resync never yields, and a restart keeps its generation.
  Each failed the incident that was written for it.

## With 154 bugs

At 6c4d0e65 all were caught, 54 of them by a named test. The script had stopped working, since a test of the stories reads a page that it did not copy. Its control then found [T177](bugs/T177-a-second-loss-hides-under-the-first.md).
