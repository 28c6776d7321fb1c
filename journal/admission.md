# Admission: a commit goes first

**Problem.** A commit's median wait rose from 0.3 to 7.3 ms beside 512 reads, and from 1.1 to 59 ms beside 8 MiB of writes at 1 Gbit/s (U11). The daemon gave the node all that it had read, and every queue behind that is first in, first out.

## The choice

Requests are parsed at once, and then wait in the daemon. Not reading a socket would have been simpler, but a depot's kernel sends commits and all else down one connection, so a commit would have stood behind whatever was held back.

The two kinds cost different things, and so have different limits.

- **Reads cost the loop's time.** A turn with 512 of them takes 3 ms, and a commit needs three turns. So a turn takes only a few. There is no limit on those in flight, so a read that waits for the peer holds up no other.
- **Long writes cost the link's and the disks' time.** A window bounds the bytes under way. A fixed one would starve a distant link, so the commits steer it: it shrinks while they take over three times their least.
  It opens if no long write has ended for 250 ms, so one that waits for its client or for room holds up no other.
- **The node cuts a queue of long writes into pieces of 256 KiB,** where it cut only those of over 1 MiB. A long write that comes alone still goes whole, since it may be a commit itself.
  The daemon does not cut them: only the node can keep the promise that all pieces are mirrored if the last is.

Nothing waits unless a short write has been made in the last 100 ms.

## The figures

They are the median (worst) of three runs of 1 s of [`sockets.py`](../experiments/hops), on an idle 32-core AMD EPYC virtual machine, with both nodes on one disk. A commit alone took 1,012 (1,090) µs. The target is three times that.

| Beside | `TVX` | | Commit's p50, µs | The other's rate |
|---|---|---|---|---|
| 512 reads | `A0,Q0` | Before | 11,993 (14,090) | 119,000 a second |
| | `R256` | 16 reads in a turn | 3,555 (4,817) | 104,000 |
| | `R128` | **8** | 2,277 (2,736) | 85,000 |
| | `R64` | 4 | 2,056 (2,146) | 52,000 |
| 8 x 1 MiB | `A0,Q0` | Before | 10,682 (11,207) | 624 MiB/s |
| | `Q0` | Only the window, of two writes or more | 4,489 (5,079) | 411 |
| | `A0` | Only the pieces | 4,948 (5,276) | 417 |
| | | **Both** | 2,343 (2,376) | 285 |
| | `W1024` | Both, with four pieces or more | 3,490 (3,817) | 344 |
| 2 x 32 MiB | `A0,Q0` | Before | 2,277 (2,408) | 188 |
| | | **Now** | 2,277 (2,474) | 188 |

So a stream of commits costs a reader 30% of its rate, and a bulk writer half. A real link of 1 Gbit/s was not timed; a test of `admission.rs` has a model of one.

## A wrong guess

I expected the window alone to do. With one write of 1 MiB at a time, the commit's median stayed at 2.1 ms and the long writes' rate halved: both were answered in one batch, so each commit came just behind the next long write. With pieces it was 0.8 ms. Those were single runs in memory, on a busy machine.
