# Schedules that strike into recoveries, and failures that shrink

## The problem

Faults at random times mostly find a pair at rest, or a node that is down already. A failing seed meant another run after any change
to the core, so it could not be kept. And a needless error stopped a run, which hid whatever came after it.

## What was built

**The swarm** (`run --swarm`) gives each seed two to five kinds of fault, each about as frequent as writes. Three seeds in four end each fault
themselves, and strike again a few events after one of the recovery's notices. The other kinds are unchanged: for 500 seeds of each, every count
of the coverage report was the same before and after.

| Schedules, against the core of 2b84136 | Seeds | Grave | Only lesser | Failures in 100,000 | Time of one thread for each |
|---|---|---|---|---|---|
| Ordinary | 30,000 | 0 | 0 | 0 | 16 ms |
| `--restores`, `--holds`, `--switches` | 10,000, 5,000, 2,000 | 0 | 0 | 0 | 16, 23, 39 ms |
| `--swarm` | 40,000 | 4 | 7 | 28 | 48 to 62 ms |

Each range starts at seed 0 and was run once, on a busy machine, with the narrower excuses below (the replica's only from swarm seed 16,000 on).
The old kinds gave no failure, so these runs give no ratio. The grave seeds are 13394 (see below), 23819 and 29783 (a hold outlasts
its grace period; that check has not been graded yet) and 30080 (a node says `current` without an acknowledged write).

**Stories** are failing runs as text; `crates/sim/stories/README.md` has the format. A trial shrank a run by leaving out rounds of its dice, but the result
was still a seed. Instead, a schedule can now change the world only through a recorder, which writes down each request and fault. Only latencies and torn writes are
left to the dice, and a story is played with 64 seeds. The shrinker refuses a shorter story that fails much more seldom, and prefers round waits and notices to counts of events.
Five lesser failures shrank from 547 to 1,225 steps down to 9 to 18, in 20 to 80 s on one thread, and then failed with 40 to 64 of their 64 seeds.
Seed 13394, a long run with many promotions and restores, had not finished shrinking after 300 s, and its story was written by hand.

**Grades.** A check is grave unless it is written with `lesser!`. A pair that never settles or never answers counts as grave, since its run cannot show that it is less.

**A promotion is compared exactly.** The swarm reads a copy, promotes it, perhaps cuts the power, and reads the volume. The planted `promote-shows-the-old-volume`
passes 10,000 ordinary schedules, and fails swarm seed 110.

## The excuses

The list had 20 numbered excuses and two others, and still has. Four parts of it lasted for the rest of a run, and now end or are bounded. No failure above came from narrowing them.

| Before | Now |
|---|---|
| Releasing a copy of unknown contents could excuse every write from the audit, even later ones | Only those begun before it was last listed |
| A replica's reads went unchecked after the run's first ordinary copy | They are checked for each write begun after a copy was last listed |
| Damage excused its block for good, in `verify` and in complaints | Until it has been written over on a calm, level pair with no copies. A restore brings it back |
| A disk that was once full excused errors in the surroundings of every older copy, and in frozen images, on both nodes | The node must list the copy as having holes, and a frozen image is excused only on the disk that was full |

Damage still excuses its version after a repair, until it is written over.

**One check was wrong, and was changed.** In seed 13394 a copy lost blocks with both disks and was promoted by force. The runbook says what the volume then holds,
but the oracle demanded the copy's writes. It now waives them, but only if a node has reported a loss while it listed the holes. Writing that case by hand showed a
real bug: if part of the copy had been fetched, no loss is reported at all (`part-of-a-copy-is-lost-unreported.txt`).
