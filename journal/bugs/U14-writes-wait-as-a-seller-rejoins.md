# U14: Writes wait for a second as a killed seller rejoins

Status: open
Found by: a database's peak on a real disk, with release 0.3.0.

## How it showed

As a killed seller rejoined its successor, p99 was 0.9 and 1.7 s in two runs of four. Once the backlog outlasted the resync.

## What is known

It is not traced, and has no test. When the *other* node was killed and came back, on fresh volumes, no write waited over 24 ms in six runs, three with the old pacer and three with the new.

One possible cause is fixed: [a fetch drove the sweep into arrears](../fetch-tail.md). Afterwards the node on the disk was killed as the *follower*, and rejoined with a p99 of 50 and 68 ms,
in one fresh and one lived-in run on a busy machine. The seller's case has still not been repeated.

Two other guesses remain. The virtual disk stalls by itself for up to 370 ms, and the rejoining seller was the node on that disk. And before the switch the two disks work in turn,
so the pair has little more capacity than a database's checkpoint needs, and works a backlog off slowly. The pacer slows to a trickle for such a queue, which makes that phase longer.
