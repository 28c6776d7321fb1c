# Which way is the queue?

**Problem.** While both nodes write, a write may wait behind the peer's queue on a sound link, which is no reason to diverge. Or it may wait on a narrow way out, which is. Both showed only as a late word from the peer, and the line between them was drawn at 3 s.
So a way out of 150 kB/s was never left beside 6.5 MB/s inwards, and a sound link with 3.7 s of buffers was. Each had an expected failure under [H3](bugs/H03-a-slow-peer-holds-sales.md).

| Option | |
|---|---|
| TCP's acknowledgements | They wait in a switch's inward queue too, and a relay gives them at once. Not built |
| A trial with more ballast when there are few rounds | Mends only the first case, and loads a link that is already full. Not built |
| **The peer's time in each pulse** | Chosen. It splits the round trip, and costs about ten bytes |

The clocks are never compared. A pulse was sent after the bytes that it counts, which gives an earliest moment by this node's clock. Later pulses carry that forward, less a thousandth for drift. So an old estimate makes the way out look better, and the node stays.
A peer's clock that is slewed faster than that during a standing queue could make it look worse. That was not tested.

What comes in now excuses a wait at once while the way out is clear, and not at all for a second after it has had a queue and carried under 400 kB/s. The kernel's count adds the parts of a long message, which mended a third expected failure. The two changes were not run apart.

Of three seeds, how many left within 30 s, with 6.5 MB/s coming in:

| Way out; sales at once | 2 | 4 | 6 | 8 | 12 | 30 | 100 |
|---|---|---|---|---|---|---|---|
| 1.4 MB/s and 585 kB/s | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 270 kB/s | 0 | 0 | 1 | 0 | 2 | 3 | 3 |
| 150 kB/s | 0 | 0 | 0 | 2 | 3 | 3 | 3 |
| 68 kB/s | 0 | 3 | 3 | 3 | 3 | 3 | 3 |

So a narrow way out is left once it holds a sale for about 200 ms. Under that, the node stays.

**A wrong guess.** The fourth expected failure, a sound link of 500 kB/s that was left with one seed in a hundred, had been put down to the trial's margin. Its trials measured 350 to 513 kB/s, and they were right: the simulator let a pulse take the place of a probe that was crossing, which then took its time twice.
Without that, all trials of 400 seeds measured over 505 kB/s, and none left.

The first form of that correction covered the test's distant links too. There it let each ping overtake writes that were already on their way, so a write took 350 ms on a round trip of 60, and the only writer left after 22 s. Allowing for the distance in what counts as a stall made that 32 s, and was not kept.

## Lost packets

Before Linux 6.15, a lost packet with none behind it waits 200 ms. The only writer's pings already follow each one. Now any node pings while a write waits, for a minute after a loss.
With two writers of 50 a second, 5% loss and the long timer, the longest wait went from 915 ms to 420 and 425, and the worst five seconds from 87% done to over 99%. Those are single runs of 10 s.
Stalls of 200 ms remain, about one a second. I guess that the congestion window is then too small for a ping, and did not trace it.

## The debt during a trial

With store format 8, two seeds of twelve stayed for 30 s beside a way out of 150 kB/s, with twelve sales at once. While a trial's ballast was on the link, each turn
could lower the writes' debt but not raise it. So the debt fell by about 0.3 s for each second of a trial, where it rose by 0.5 s otherwise.

The same mistake helps elsewhere. With the short patience, a jittery round trip of 80 ms also runs up a debt, which its trials pay off. That link should not be left.

| In a trial, the debt stands still | Narrow way out: left, of 12 seeds | Distant link: left, of 24 |
|---|---|---|
| Never | 10 | 1 |
| Always | 12 | 10 |
| While the way out crawls | Not run | 5 |
| If it crawled as the trial began | 12 | 6 |
| **If it has crawled for the whole of the debt** | 12 | 1 |

This is one more exception in a judge that has too many. [Leaving a slow peer](leaving.md#one-debt) says why that stays.
