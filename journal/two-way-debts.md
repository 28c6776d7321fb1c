# Schedules in which each node owes the other blocks

**The problem.** `merge-needs-no-force` passed 150,000 random seeds. It takes a cut, a slow resync, a crash of the source with writes
that only the target has, another cut and a fork, in that order. So whatever lay near it was untested too.

**The choice.** `twinvol-sim run --debts` adds one act that plays those steps, each with variations, among the usual faults. It is a mode of its own, so
other seeds are what they were. It catches that planted bug at seed 31. It runs about 200 seeds a second on 18 shared cores.

**What it found.** One bug at seed 7319, and then 16 failures in seeds 0 to 24,999, and 15 in as many from 220,000,000. The first reader
took all 16 for the oracle's fault. A second found that the largest class was the system's. Seeds are as of f7feddf.

| Seeds | What happens | At fault |
|---|---|---|
| 1038, 19454, 21246, 220018438 and others | A forced order gives up a node's block. Before the other's version arrives, both go back. A merge then takes that version again, without a copy, and even without force | **The system**: see below, and [bugs-found.md](bugs-found.md) |
| 10228, 220010257, 220018590, 220022227 | After such an order, the loser goes back and writes that block. A merge keeps that write, and makes no copy | The oracle. The winner never went back, so its volume no longer has what was given up |
| 4810, 18965, 21804 | A trim in flight reaches a node whose image is blank there. Both go back, and a merge leaves zeros | The oracle. The trim is the block's latest write, and may take effect |
| 2224 | A node that forked undoes an adoption, because its peer is restored, and finds a divergence | The oracle, which had forgotten the fork |
| 113214 | A backup undoes its last adoption, which its peer no longer remembers | The oracle, which let a write acknowledged after the restore settle that adoption |

The oracle's changes are in [changed-tests/round-1](changed-tests/round-1.md).

## A block that force gave up, and that came back

After going back, the node's clients read that acknowledged write again, and it is in no copy. So nothing may replace it silently. The oracle
saw this only when both nodes went back, but it is the same when only that one does.

| Option | |
|---|---|
| Refuse every merge after both have gone back | Misses the case of one, and force would still drop the block |
| Count all forgone blocks as overlaps | Every merge after a fork would put older data in the volume, or need a copy |
| **Note those blocks on the last whole image, and count them as written if the node goes back** | Chosen. They overlap, so the loser's are kept, and a volume that merges by itself waits for an operator |

Only the last was built. It uses the image's set of own blocks, so no format changes. At first it noted all that the node was missing, because
that takes one small record however many blocks there are. A review showed the price: a merge won by that node put its stale version of a
block that only the peer had written in the volume, and the peer's write in a copy (`but_the_other_blocks_that_it_was_owed_are_no_overlap`).
It now notes just what the peer went back on, up to the 65,536 blocks that also bound a doubt copy's record. No test has more.

## Where it stands

Of seeds 0 to 99,999, one failed: 84723. That run had the changes of f0e5df5 and 0988129, but not 7124215 or later ones, and the seed still failed after 0cf3abd.
It is the trim again, over two rounds, and the oracle's fault: it accepted the first merge, but had forgotten the trim by the second.
See [changed-tests/round-1](changed-tests/round-1.md).

`make test` runs 600 of these seeds and that one, and `make sim` 100,000.

**Later:** the trims were the system's fault after all, and a small change in the store cured them ([bugs-found.md](bugs-found.md)).
