# Schedules in which each node owes the other blocks

**The problem.** `merge-needs-no-force` passed 150,000 random seeds. It takes a cut, a slow resync, a crash of the source with writes
that only the target has, another cut and a fork, in that order. So whatever lay near it was untested too.

**The choice.** `twinvol-sim run --debts` adds one act that plays those steps, each with variations, among the usual faults. It is a mode of its own, so
other seeds are what they were. It catches that planted bug at seed 31. It runs about 200 seeds a second on 18 shared cores.

**What it found.** One bug, at seed 7319: see [bugs-found.md](bugs-found.md).

**Open: 16 of seeds 0 to 24,999 still fail**, so neither `make test` nor `make sim` runs this mode. Seeds below 10,000 ran before that fix, and all before f076de4, which may have given some another run.
From their traces, I believe that the oracle is at fault. That is one reader's opinion, and no rule has been changed.

| Seeds | What happens | Why it looks harmless |
|---|---|---|
| 1038, 1487, 5012, 12229, 13119, 19454, 21246, 22808, 23987 | A forced order gives up a node's block. Before the other's version arrives, both go back. A merge then takes that version again, without a copy, and even without force | It is what was ordered. The oracle does not remember what force gave up |
| 10228, 13252 | After such an order, the loser goes back and writes that block. A forced merge keeps that write, and makes no copy | The loser's write stays in the volume, so a copy would hold nothing |
| 4810, 16737, 18965, 21804 | A trim reaches a node whose image is blank there. Both go back, and a merge leaves zeros | The trim is the block's latest write. The oracle takes those zeros for the old image's |
| 2224 | A node that forked undoes an adoption, because its peer is restored, and finds a divergence | It costs a `resolve`. The oracle has forgotten the fork |

The first row is the one to think about. A client may have read the winner's old block again after it went back, and nothing tells the operator that a plain merge will replace it.
