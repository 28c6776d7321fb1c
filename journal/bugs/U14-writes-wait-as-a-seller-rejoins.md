# U14: Writes wait for a second as a killed seller rejoins

Status: open
Found by: a database's peak on a real disk, with release 0.3.0.

## How it showed

As a killed seller rejoined its successor, p99 was 0.9 and 1.7 s in two runs of four. Once the backlog outlasted the resync.

## What is known

The first runs were not traced. When the *other* node was killed and came back, on fresh volumes, no write waited over 24 ms in six runs, three with the old pacer and three with the new.

One possible cause is fixed: [a fetch drove the sweep into arrears](../fetch-tail.md). Afterwards the node on the disk was killed as the *follower*, and rejoined with a p99 of 50 and 68 ms,
in one fresh and one lived-in run on a busy machine.

Two other guesses remain. The virtual disk stalls by itself for up to 370 ms, and the rejoining seller was the node on that disk. And before the switch the two disks work in turn,
so the pair has little more capacity than a database's checkpoint needs, and works a backlog off slowly. The pacer slows to a trickle for such a queue, which makes that phase longer.

## The seller's case, repeated

[`rejoin.sh`](../../experiments/rejoin.sh) kills the seller, which is on the disk, and moves a database's peak to its peer on tmpfs. The machine was busy, and 829a8b69 stands for this release.

| The longest write as the seller rejoined | ms, in each run |
|---|---|
| A fresh volume, 0.3.0, ahead of the machine's other work | 59 |
| A fresh volume, this release, likewise | 16 |
| A forged full one, likewise | 22, 32, 17 |
| The same, sharing cores with twice as many other jobs | 841, 1,054 |

In the full ones, the pair had split before the kill, so the seller came back to a divergence. That split showed a way to such waits: the node on tmpfs took about 570 writes at a time, and
then stood for 280 ms while it allocated room for its map. The writer waited out `peer_patience`, and with the backlog, writes took 1.1 to 1.5 s.

So the rejoining has no wait of its own. But a node that has just started is the likeliest to stall or to be short of capacity, and it gets the whole patience while it is still behind.
A shorter one would leave a node that stalls only at first, [as one has for 880 ms](../leaving.md#what-was-tried).

## Tests

`no_sale_waits_long_as_a_killed_seller_rejoins` passes, and `no_sale_waits_long_as_a_killed_seller_rejoins_with_a_stalling_disk` is expected to fail.
