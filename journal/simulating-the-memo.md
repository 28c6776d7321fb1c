# Simulating the memo's file

## The problem

The simulator saved a memo in one step, and never said that one was written but not synced, unless syncs hung.
So a build of 74529b7 that replied before the memo's sync passed 6,000 schedules with restores. Any shorter write path changes just that part.

## The options

| | Outcome |
|---|---|
| A model: a list of unsynced memos, of which a power loss keeps one | It tests the node, but not the choice of slots or what follows a failed sync |
| **The real slots and the real order of writes and syncs, on a second simulated disk** | Chosen. Both became the crate `memo-file`, which has no I/O, and the daemon's threads only carry out what it says |
| That, with file times and the stamp | Not built. It needs a model of what `rsync`, `tar` and each file system do to three times, and the bugs there came from wrong beliefs about just that. Tests with real files cover it |

## A check that needs no luck

An early reply does harm only if the power fails within that save, and the data disk then goes back. Only 42 of 500 ordinary schedules have even the first.
So for one write in about 32, the simulator keeps both disks as they were before it. At the reply it opens a node on that disk, beside the memo that is durable, and the node must be outdated.
For a mirrored write it does so for the peer too. It asks only `Node::open` and the status. The only excuse is a memo's disk that was out meanwhile.
500 schedules took 4.4 s with all this, and 3.9 s before, on a busy machine.

| Planted bug | Of 1,000 ordinary schedules | Of 1,000 with restores | First seed |
|---|---|---|---|
| `reply-before-memos-sync` | 245 fail | 179 | 3 |
| `confirmed-before-memo` | 24 | 19 | 36 |
| `memos-sync-covers-later-save` | 20 | 12 | 79 |

## What went wrong

- `memo-written-in-place` passed 3,000 schedules at first, presumably because a short schedule's memo fits in one sector. Tearing at 64 bytes was not enough either. So each power loss now also checks that no durable memo is taken back, which catches it at seed 259.
- The new timing failed eight incidents, all of which had lucky seeds. None was about the memo. It also added two steps to each save, which cut the reach of the tests that count steps, so a save counts as one again.
- It found one old bug in the saving of the memo: [N212](bugs/N212-a-cached-memo-passes-for-durable.md).
