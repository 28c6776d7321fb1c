# Leaving a slow peer

## The problem

The patience of 0.7 s is for a hiccup. A fault that lasted got all of it on each try, or stayed just under it ([U12](bugs/U12-a-lasting-fault-freezes-the-only-writer.md)).
The target is that the only writer spends under a tenth of its time in waits of over 0.1 s, and that 1% loss or one hiccup of 0.5 s puts no write on one disk.

The [plan](owners.md#the-plan) was also to replace the two judges by one debt with two limits. **That was not done.** [The last section](#one-debt) says what stands in its way.

## The rule

Each long wait is taken off the patience for the next, down to the short settings, and a twentieth of the time that passes gives it back. So a lasting fault costs the whole
patience once, and then meets the node that 0.2.0 was. With the short settings nothing changes.

Seconds in long waits, of 20, in the simulator. A follower has eight writes under way.

| Fault | Before | After |
|---|---|---|
| The peer's disk takes 50 ms | 18.6 | 1.5 |
| The peer stands still for 120 ms of every 140 | 18.1 | 1.6 |
| 100 kB/s | 9.7 | 0.8 |
| 30% loss | 11.6 | 0.8 |

Real daemons on tmpfs, with debug builds on a busy machine, so these show only what happens. Each is one run of 20 s of `twinvol-bench stall --rate 3000`, made while the rule was still changing.

| Fault | Frozen, with TCP's short timer | With its long one |
|---|---|---|
| 30% loss | 5.6% | 4.1 to 5.6% |
| 100 kB/s | 5.7% | |
| 100 Mbit/s, at 15,000 writes/s | 9.9% | |
| The peer's disk limps | 7.7% | |
| 1% loss | 0, and no split | 22%, and no split in four runs |
| 5% loss | | 24%, and 20 splits |

With the final rule, on a busier machine, the short timer gave 6.2% at 30% loss, 7.1% at 100 kB/s and 9.5% beside the limping disk. A soak of 25 s for each of four cases had no false split.

## What was tried

| Option | Result |
|---|---|
| Only lower the limit of one wait, down to 250 ms | Stalls of 120 ms still took 17.7 s. So the node also leaves once the account is overdrawn, between two stalls if need be |
| Lower it to under 100 ms, so that a try is no long wait | Not built. A peer counts on 250 ms when it judges its own late writes, and so does 0.3.0 |
| One account for link and peer | Not built. After each cut, a peer would have had 300 ms to rejoin, and that has taken 880 |
| A free second try beside a slow peer | 2.0 to 2.2 s for stalls of 120 and 200 ms. Without it, 1.6 to 2.1 |
| Give back with all time outside a rest | 2.3 s on 8 kB/s, where the meetings are long, and 2.5 s on a link that is mostly cut. Only mirroring now gives back to the link |
| Count from 100 ms | A follower's wait of 120 ms showed as a debt of 93, and it stayed frozen for 8.6 s. It counts from 80 |
| Count the debt that answered writes leave unpaid | It passed in the simulator, but real daemons beside a limping disk were frozen for 18% of the time. Their load kept coming, and catching up with it paid the debt. Counting the wait's peak gave 7.7% |
| Count all waits for the link from 80 ms | Not run on real daemons. With TCP's long timer, 1% loss takes a fifth of the time in stalls of 200 ms, so that link would be left |
| Count them only from 300 ms | The simulator's 30% loss took 4.1 s, in waits of many quick repairs. Those count from 80 ms again |
| Ask the peer's disk for commits during a rest, and try once it is prompt | Not built. A disk that limps only under load would pass. The rest is 10 s, or ends when the clients pause |

On a shared volume nothing adds up for a minute after the peer's clients have written, since a node counts as the only writer between their rare sales.

Two mistakes on the way: a wait was put down to the peer because the link had delivered a moment before the answer came. And a silence of one timer was forgotten while
the backlog shrank, so that 1% loss split a real pair nine times in 20 s.

## What it costs

- A peer that holds writes up for over a twentieth of the time is left, and stays behind for as long as that lasts and the clients never pause for 1.4 s. Health says `PEER_SLOW`.
- For some seconds after a cut or a hiccup, the next has less patience: 0.3 s for the link just after one cut.
- A peer whose disk stalls for 200 ms in every tenth write was kept with the default settings, and is now left. With `patience = "0s"` it is still kept.
- Before Linux 6.15, a link that loses a few packets in a hundred is neither left for good nor quick.

## One debt

The node keeps six debts: of the oldest write and of all together, for the link, for the only writer's peer, and for any node's peer. To see which could go, each mechanism
was switched off in turn ([the patch](../experiments/leaving-without.patch)), and the scenarios about it were run.

| Without | What failed |
|---|---|
| The only writer's own terms: one sum for both roles, with two limits | A limping disk costs over 300 ms with the short settings, and a writer holds its own pause against its peer |
| That sum altogether | The first of those |
| The trials of the link's width | Four of five scenarios of a narrow link with one or two writes in flight |
| The gauge of the way out | All three: two sound links are left, and a narrow one is not |
| The echo of the round trip | Two of three: two writers part on a distant link |
| The allowance for a slow disk | Two slow disks split |
| The link's sum, or the fair rate | Nothing of 30. They stay, since [real links needed them](impatience.md#what-that-trial-had-wrong). So a scenario is missing for each |

The two roles differ in more than their limit. They differ in what pays. A node that could diverge accepts whatever the link has carried, at 4 MiB/s, so a resync or the peer's queue excuses it.
The only writer accepts only its own answered writes, at its clients' rate. With the first terms a limping peer is excused at a depot's peak, and with the second two writers would diverge behind a queue.
One debt would thus need a choice by role at each of its terms. It would be shorter only if some of those scenarios were given up, and each is a promise.
