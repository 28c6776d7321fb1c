# Leaving a slow peer

## The problem

The patience of 0.7 s is for a hiccup. A fault that lasted got all of it on each try, or stayed just under it ([U12](bugs/U12-a-lasting-fault-freezes-the-only-writer.md)).
The target is that the only writer spends under a tenth of its time in waits of over 0.1 s, and that 1% loss or one hiccup of 0.5 s puts no write on one disk.

The [plan](owners.md#the-plan) was also to replace the two judges by one debt with two limits. **That was not done.** [The last section](#one-debt) says what stands in its way.

## The rule

[One account, and a tenth](#one-account-and-a-tenth) has the present terms. At first, each long wait was taken off the patience for the next, down to the short settings, and a twentieth of the time that passed gave it back. So a lasting fault costs the whole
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

## Machines that stall now and then

In [the storm](storm.md#500-pairs-the-answers), that rule split 46 of 200 uncut pairs. Their probes' record says why.

- **It was seldom the writer's own stall.** Before 26 of the 332 splits, its own machine had stood still for longer than its peer's.
- **It was mostly a burst.** By the probes, 36 of the 46 had stalls of over 0.1 s for at most 3.4 s of their worst minute, and ten for 7.5 to 15 s. Those ten limp, and the target says to leave them.
- **Waits were counted that no client noticed.** The count began at 80 ms, and such machines have many waits of 80 to 100.

[A replay](../experiments/replay-stalls.py) stretches each pair's stalls until the old rule splits it as early as it did. These are the pairs that each rule then splits. It is a model: a probe is no write.

| Long waits may take | Counted from 80 ms | 90 | 100 |
|---|---|---|---|
| 1 s, and a twentieth of the time: the old rule | 46 | 39 | 36 |
| 1.2 s and a thirteenth | 38 | 32 | 24 |
| **Both 1 s and an eighth, and 2.5 s and a twentieth** | 36 | **29** | **20** |
| A tenth of any 20 s | 42 | 37 | 32 |
| A tenth of any minute | 27 | 17 | 15 |

So **no rule meets both targets on those machines**: the last row is the least that keeps a tenth of a minute. And the tests want a dense fault left within 2 s of waits, which a burst cannot be told from.
The third row is near what remains. It is one more account of the same kind. A wait now counts only if a client's write took over 0.1 s.

**The price** is that a sparse fault, of an eighth to a quarter of the time, may take over a tenth of its first 20 s. It takes under a tenth of its first minute. The dense ones of the first table take 1.3 to 1.9 s of 20, as against 2 allowed.

Real daemons were frozen for 7.4% (7.9%) of 20 s beside a limping disk, and for 5.5% (5.8%) at 30% loss: the median (worst) of three runs of `twinvol-bench stall --rate 3000`, ahead of the machine's other work.
One run among three times as many jobs as cores had 10.3% and 14.3%, and the old rule's next run 7.7% and 6.2%. These were before the last row of the next table.

I had expected the writer's own stalls to be a large part. A shorter first rest was not built: each try beside a limping peer costs 0.25 s, and 20 s have room for one.

## One account, and a tenth

[Q91](bugs/Q91-a-sound-pair-splits-on-a-host-that-stalls.md) replaced the two accounts above. A node is to leave only when G60 would otherwise be broken, and the second account left a peer that took a twentieth.

Long waits may now take 1 s and an eleventh of the time. The rest of 10 s is about what that second is worth, so from a fault's start to the end of each rest, they take under a tenth.
G60 had gained the words "over any minute", and has lost them again. It names no span, and 20 s cannot be that span for every fault: the first machine of `RECORDED_STALLS` must be kept through 2.2 s in 20.

| Option | Result |
|---|---|
| An eighth alone | It never leaves a peer that takes 12% |
| 1 s and an eighth, and 1.4 s and an eleventh | The replay splits 29 and 20 pairs, counted from 90 and 100 ms, as the two old accounts did |
| **1 s and an eleventh** | 34 and 24. The replay excuses no stall for the writer's own. It is one account fewer, and holds a fault of 10 to 25% nearer to its tenth |
| Keep 250 ms for each wait until the account is overdrawn, and then leave in a long wait | Stalls of 200 ms in every 500 took 2.1 s of 20 |
| **A wait gets what is left, but is left only after 0.1 s** | Under 2 s. The lease and the timer must know of that 0.1 s: without that, pauses of 120 ms ended before the node looked, and took 2.1 s |
| A rest gives back as time passes | Not built. By arithmetic the next try takes all of it, and 20 s then have over 2 s of waits |
| **It gives back once the pair has mirrored calmly for 1.4 s** | Until then a try has 250 ms |
| Count no wait that begins behind the resync | Not kept. A limping peer would hold the sales for as long as a resync lasts |
| Count a quarter of any such wait | A resync of 30 blocks bought a slow disk a whole second: 2.4 s of 20 |
| **Count a quarter of the time that its blocks need at 4 MiB/s** | A resync that has yielded explains little, and neither does one after a long rest, since that peer limped without it |
| Ask a hung disk for a commit before the next feed | Built, and taken out. I had guessed that the next try ran into the same hang. It does not: hangs of 1.1 to 7 s each cost one split before, too |

For [U200](bugs/U200-a-little-loss-splits-a-pair-after-two-cuts.md), a link that was away for longer than the whole patience gets 0.3 s back once it mirrors well. To give that to every link that mirrors well would let one that stalls for 400 ms of every 800 take 300 each time.

## A queue that passes for distance

[U373](bugs/U373-a-very-narrow-link-holds-the-only-writer.md), with [real daemons](../experiments/narrow-link.sh) on a busy machine: through each node, with pauses of 2 and 100 ms, for 40 s.

| Each on top of the last | Time in long waits, %, in each run | Longest, s |
|---|---|---|
| Before | 10, 27, 36, 37 | 1.5 |
| The long rest after a try that was long, unless it ended as a cut; short waits count on a full link | 5, 6, 9, 11 | 1.7 |
| A new try takes the shorter of this link's round trip and the last's | 4, 4, 7, 9, 11, 13, 16, 20 | 1.5 |
| **It takes at most four times the last try's,** and a cut may have the long rest if the distance made it long | 5, 5, 5, 5, 5, 6, 6, 8 | 1.0 |

The third row failed because a whole write crosses that bucket at once, after a silence, so the node took the link for cut. The first four runs of it looked like a fix.
To keep the old round trip for good would never let a pair mirror again over a route that really is longer.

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
