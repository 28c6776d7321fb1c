# A service that needs nobody

## The problem

An operator's trial of 0.1.0, on two guests with PostgreSQL, found the mirror sound and the depot not. After a power cut nothing sold, and both nodes said OK.
A dead seller waited for a person. A restart of the daemon stopped sales for 37 s, and a crash for 48 s, with an aborted journal.
And the guide's `RequiresMountsFor=` let a standby mount its stale volume at boot.

## Where it is decided

| Option | |
|---|---|
| Pacemaker, or drbd-reactor's promoter | Not tried. One needs fencing, and the other a majority |
| In root's process | Root would parse what the peer sends |
| Inside `Node`, with its state in the memo | Every reply saves the memo, and no sale rests on this state |
| **A crate beside the node** | Chosen. The node carries one opaque note each way. A write costs one comparison more |

Each note has all of a node's state, so no message can be missed and either end may restart. A start while linked needs the peer's consent to that very claim.
With the consent left out, one of the first 60 seeds fails.

The standby tells a cut from a death by asking for the address with ARP. `arping` waits a whole second, so the runner asks itself: three times in 180 ms.
With `--takeover never` a standby does not start after a boot either, though the design's table had it start after ten minutes: a reboot in a cut would have undone the operator's choice.
A `stop` that the peer has not heard lapses at the meeting, or it would stop an unstaffed depot when the fibre is mended.

## Keeping the mount

The kernel sends an unanswered request again only when that request's timer fires.

| Option | |
|---|---|
| NBD's timeout at 10 s, as in the trial | Pauses of 7 to 12 s. A reply that is merely late makes the kernel drop a live connection |
| No timeout | The block layer's default of 30 s then applies |
| **No timeout, and `queue/io_timeout` at 500 ms** | Chosen. The timer resends only what was sent on an older connection, and logs the rest |

The node fences a process, so each device has a process of its own. The same process reconnects, and a new mount is a new process.

## The first measurements

The guests were emulated, since this machine's KVM runs no stock kernel, and the host's load was 35 to 50 on 32 cores. There, `systemctl daemon-reload` takes 5 s.

| | Target | Measured |
|---|---|---|
| A move, beyond the units' own stop and start | 2 s | 2.9 to 4.3 s in 8 moves. The units took 15 to 20 s |
| A crash of the daemon, under 300 requests a second | 3 s | 4.5, 5.4 and 5.6 s, with no error and the same database session |
| A restart | 3 s | 4.3, 4.4 and 4.8 s |
| Both, at a host load of 70 to 115 | | 5 to 18 s |
| A pause of 40 s, and a stop of 40 s | No error | None. 42 and 45 s without a sale |
| A dead seller | 30 s | The takeover began at 30 s. The first sale came at 40 s |

So neither 2 s nor 3 s was met then. In one restart of 4.7 s, 3.1 s passed before the new daemon had opened its store, and 1.3 s more until it had a link.
Without emulation, and without the kernel's client, a kill, the unit's 0.5 s and a first write took 0.62 to 0.67 s in five runs, on a nearly empty store. The kernel's timer should add up to a second.
With the peer away it took 2.56 to 2.59 s, since a node first looks for its peer for 2 s. In a cut the pause may therefore pass 3 s on any hardware, as it will with a store that is slow to open.

## Shortening the pause and the move

The guests' logs showed where a restart went. systemd set up the unit's sandbox three times: for a check of `fstab` that the daemon makes anyway, for the daemon, and for a shell that delayed the restart of a failed one.
And the TLS library seeded itself by timing the processor, which takes 70 ms natively and 1.7 s emulated.

| One pair of guests, six faults each, in one run each | Median pause | Range | The host's load |
|---|---|---|---|
| Before | 5.6 s | 4.9 to 6.1 | 66 |
| Only the unit with one process | 2.8 s | 2.1 to 3.3 | 92 |
| Only the seed from the kernel | 3.7 s | 2.9 to 4.8 | 79 |
| **Both** | 2.2 s | 2.0 to 2.5 | 60 |
| **Both** | 2.9 s | 2.6 to 3.8 | 96 |

The two gains add up to more than the whole, so the host's noise is about a second. The builds also differ by half an hour of other work.
`cargo install --git` ignores `.cargo/config.toml`, so that build still times the processor.

A move started `systemctl` twice to list the units' dependents, and `ip` twice. It now asks systemd only if the mount is busy, and uses netlink. That took the median of four moves from 3.4 to 2.1 s.

**The guests became faster too,** by a clock that is cheap to read, four levels of page tables, and `mitigations=off`. Every row of this section has those. The first measurements had not, so they cannot be compared with these.

[The current figures](../docs/service.md#how-long-it-takes) meet both targets by the median, and not in every run. What is left of one pause of 2.6 s: 0.6 s until systemd starts the daemon again, 1.5 s for the sandbox and the store, and 0.5 s for the link.
Neither target has been timed without emulation. User-mode Linux was no better: it starts a process in 44 ms, where the emulator takes 55.

In a cut the pause is 3.5 to 3.9 s, of which 2 s is the search for the peer. That stays, since it is what stops a seller that was taken over before it writes.

## The upgrade from 0.1.0, once under systemd

Two guests were set up by 0.1.0's package and guide, with PostgreSQL on a mount in `fstab`. They followed today's guide, with a till selling. Installing restarted nothing, and the seller's restart stopped sales for 11 s.
The mount then became a service, that moved twice, and `apt remove` on the seller handed it over. None of 1,873 sales was missing.

## What was wrong at first

- A stopping daemon said so in its last message. The link's reset could lose that, so it now waits up to a second for an echo.
- A standby without an address gave its peer 30 s of doubt even if that had not been serving, which hid `NOT_SERVING`: 9 of 3,000 seeds.
- The record kept "behind" whenever the node had said so at a poll. But every meeting makes its follower behind for a few milliseconds, and a seller that died just then was never taken over.
  Real daemons found that, and the simulator did not, since its judge had the same mistake.
- "The shorter time served stops" let a seller that had been frozen for a minute wake, diverge and win with its stale mount. An independent check found that, and again the judge had agreed with the rule.
  A service's mount is now fenced at a meeting in which only the peer has written, and an outage as long as the takeover begins its time anew.
  On guests, in one of two tries, the sleeper was fenced and still made the other stop, which cost 25 s and no sale. Its clock may not have shown the outage. A node now counts its own fence at once.
- `--format` ran beside an attached `nbd-client`, since a blank volume has no holder yet.

## Left open

A seller whose clock stood still with it does not know of its outage. In a cut it only raises an alarm when it finds its address taken. [Counting writes](two-sellers.md) has since closed that.
