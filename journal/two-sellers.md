# Of two sellers, the one that has sold more goes on

## The problem

0.3.0 let the seller go on that had served for longer without an outage. That needed a guess at each kind of outage, from the system's clock, the hardware clock and the units' crashes. Each guess was wrong somewhere. Setting the clock took 921 of a cut's 922 sales out of the live database ([T211](bugs/T211-setting-the-clock-costs-the-seniority.md)), and a minor unit's crashes took 2,508 of 2,509 ([T212](bugs/T212-a-side-unit-costs-the-seniority.md)).

## The options

| Option | |
|---|---|
| Count a crashing unit's time as served | Mended T212, but a node whose database kept crashing then beat a sound one. It is in `experiments/` |
| Count sales | No node can: a database and a minor unit look alike to the runner |
| A fixed priority | Not built. It takes the sales from the tills whenever the other node has them |
| **Count lone writes** | Chosen. The history has them already, they outlast a restart, and no clock is read |

A node counts its writes beyond the last common one, less those that it had when it last stood by. The order is: has its device, has not failed three times, has written more. This removed the clocks and the outages, about 150 lines.

## A takeover's recovery

The first version counted every write. These are from emulated guests with PostgreSQL on a nearly empty volume, one run each:

| Scenario | The first seller | The one that took over | Went on |
|---|---|---|---|
| `two_sellers`, a till in each room | 551 | 97 | The first |
| `frozen_in_a_cut`, two runs | 1 | 141 and 107 | The second |
| `frozen_in_two_cuts` | 32 | 117, still starting | The second |
| `old_outage`, no till at the second | 110 | 113 | **The second, which had sold nothing** |

So a takeover writes about 100 times before its first sale, and that beat a seller with real sales, which 0.3.0 would have kept. The simulator's runner had no recovery, and could not show it.

The second version took the writes of a standby's start off its count as that start ended.
With that, `old_outage` kept the first seller by 54 against 2, `two_sellers` by 490 against 107, and the woken seller made way by 92 against 1 and 107 against 5.
But sales made during that start did not count afterwards, and a quiet seller lost to a rival that it heard before the start had ended ([U73](bugs/U73-a-recovery-outweighs-a-quiet-seller.md)).

| Option | |
|---|---|
| Leave out the first 30 s | A guess from a clock |
| Count only while the node has the address | It has that before its units start, since they may bind to it. Taking it last would let one hung unit stop all sales |
| Rank a finished start first | A woken seller would beat one that has sold for hours beside a hung unit |
| Count from the first client at the address | Tills knock during a recovery too, and local programs need no address |
| Count from the first unit that is up | A side unit is up at once, and the recovery would count for good |
| Count while a unit that is up has the volume open | Misses a program that closes each receipt |
| **Count while a unit is up, unless only starting units have the volume open** | Chosen, for every start |

Leaving out all writes up to the report that ends the recovery was tried first. It failed `a_seller_that_wakes_in_a_cut_and_finds`, and a sale can indeed come just before that report. So the last turn's writes count.

On emulated guests, one run each, `quiet_seller` kept the first seller by 250 against 0, although the other had written over 1,000 times. In `frozen_in_two_cuts` the woken seller made way by 131 against 14.
The first try of `quiet_seller` failed. Its database had only `After=` on the replaying unit, started beside it, and came up first, so the replay counted. It now has `Wants=` too. That run shows the limit on real units.

## Sales before a unit is up

Debian's PostgreSQL answers tills some seconds before systemd calls it started. Those sales passed for a recovery, and lost to a sleeper's one write in flight ([U400](bugs/U400-a-database-sells-before-it-has-started.md)).
The units' states and files cannot tell the two apart. But a write can only be a sale while a client waits for it, and the kernel knows the clients.

| Option | |
|---|---|
| Count from the first pass of `--check` | The default has no check |
| Keep tills from the address until a unit is up | True by construction, but a hung `ExecStartPost=` would stop all sales |
| Let neither make way during a start | The sales would still not count once it has ended |
| Let a sleeper make way | A suspended machine does not know that it has slept |
| Count for good from the first connection | PostgreSQL accepts a till to say that it is starting up, so the whole recovery would count |
| Look in the runner, which knows each socket's unit | An upgrade leaves 0.3.0's runner running, and that was the one in the failure |
| **Count while a listener that the start has opened holds an accepted connection from another machine** | Chosen |

The daemon reads `/proc/net/tcp` once before a start, and at each of the runner's reports during it, on that connection's thread. A daemon that has restarted meanwhile takes the connections at the service's address.
Connections within the machine are left out, since units talk to each other during a recovery. A till that is turned away, or that connects for each sale, counts for the share of the looks that find it.

## Counting sales

Counting writes gave U73, U400, U541 and [Q70](bugs/Q70-the-seller-with-the-sales-stops.md). What must hold is that a node which has confirmed a sale alone never stops for one that has confirmed none.
The table above says that no node can count sales. That was wrong: the kernel knows what each client has acknowledged.

| Option | |
|---|---|
| Drop the tills' packets until writes count, and let a sleeper tell its count from before it slept | Not built. A standby's housekeeping would still outweigh a quiet seller's sales. It needs a packet filter, and a hung `ExecStartPost=` would stop all sales |
| Count writes while a till is connected | A sleeper's connections are still open when it wakes, and an idle till is connected too |
| Watch the packets in the runner | Exact, and covers UDP. But an upgrade leaves the old runner running, and a sleeper's card holds packets from before it woke |
| Weigh a sale as 1,000 writes | A guest's boot would still outweigh a sale |
| Leave both selling, with an alarm | The tills would change between two databases until somebody came |
| **Count a lone write that is followed by an acknowledged answer** | Chosen |

The daemon asks `sock_diag`, which takes no privilege, ten times a second, and only during a start or while the pair is not level. It also subscribes to the last state of each connection that ends, so a till that connects for each sale is not missed.
An answer counts if it was sent after a lone write, within 5 s of the last one, and after the two parted. Each look adds the smaller of the new writes and the new segments. A listener is the service's by its control group, so sshd and optional units are left out; one without a unit counts if the start opened it.

The order is: has its device, has sold, has not failed three times, has sold more. Below any sale comes a node that has only given short answers before a unit was up, since those may be PostgreSQL's "starting up". Below that, writes decide as before.
All of it is one number of 32 bits, so the ARP frames and old runners are unchanged. A node tells it only to a peer whose note has one, and otherwise tells its writes. A kernel without `sock_diag` makes both do so.

On emulated guests, a seller that had made a little over 300 sales alone counted 271. Its rival had 15 writes and no sale.

## Tills that the daemon cannot see

`sock_diag` shows nothing of UDP, a bridged guest, a container's forwarded port, or a proxy that is no member. There the writes still decide, and housekeeping wins.

| Option | |
|---|---|
| Without a sale on either side, keep the seller from before the cut | Wrong for a frozen seller, whose successor has the sales |
| Read the TCP table of each member's network namespace | Covers containers only |
| Count a guest's packets at its tap | A guest sends some all the time |
| Count overheard answers like the daemon's | The runner cannot tell whose they are. An unrelated guest on the standby would outweigh real sales |
| Count them in a rank of their own, between a member's sales and none | Built and undone. The unrelated guest still outweighed a seller whose tills are local, or few and over UDP ([Q351](bugs/Q351-a-strangers-answers-pass-for-sales.md)) |
| Overhear only the service's address | Not built. Any program or forwarded port that listens on every address answers there too |
| Overhear only the ports and taps that a member holds | Not built, for lack of time. It is the next thing to try |

In [the patch](../experiments/overheard-sales-and-making-way.patch), the runner reads the headers that pass the machine's real cards while the pair is not level. A filter in the kernel leaves out the machine's own addresses.
An answer is data that leaves after data has come on the same flow. Over TCP it counts once it is acknowledged, and not on a connection that this side was seen to open. It must come within 5 s of a lone write, and each takes a write that counts.
The wrong guess was that a lower rank makes a false sale harmless. It still outranks every sale that is not seen.

## A node that was down

It forgets its sales as soon as it meets a seller, and stands by. In the same patch it keeps them until that has sold too, and a seller without a sale makes way.

| Option | |
|---|---|
| Make way once the other could start | A cut just then left nobody selling. The node with the sales heard the stopping seller's address and stood by, and neither of two diverged standbys starts |
| And stand by only for a seller that says that it has sold | Built and undone. If the returning node has no cable or its unit fails, nobody sells ([Q350](bugs/Q350-a-seller-stops-for-a-node-that-cannot-sell.md)) |
| And look at that node's cable first | Not built. Only a start shows whether a unit fails |
| And take the service back if the other does not come to serve | Not built, for lack of time. It needs a move between diverged nodes that is safe in a cut, and a limit that a long recovery does not trip |
| **Leave the seller alone** | Chosen. Sales that wait for `recover` cost less than a depot that waits for an operator |

## What is left

- A read that comes within 5 s of an unrelated write counts as a sale. So a monitor that asks a member from another machine makes a standby look like a very slow seller.
- Tills that the kernel does not show are not counted: local ones, UDP, a bridged guest's, or those behind a proxy that is no member. With such tills, one false sale on the other node outweighs them.
- A till on the server itself cannot be told from a local job: both are a process that asks the database to write. Only the application knows. If both nodes went on in that doubt, no two sellers would ever settle.
- A sale counts about 0.2 s after its answer. A node can still stop within that time of its first one, or lose the count with its daemon.
- A node that is down when the two meet stands by, whatever it has sold.

## Without the link

Each seller's ARP questions carry its count. What is heard is never newer than the truth, and a count only grows while the address answers, so the two do not both make way.
The count is in the target hardware address, after two bytes that mark it, so a network may drop the padding. Its 32 bits stop at their maximum, which can only keep both selling until they meet.

It is repeated in the padding, as milliseconds, where 0.3.0's runner sends and reads it. So a seller's old runner, which an upgrade leaves running, works for the new daemon.
A daemon of 0.3.0 sends a time there, so a node makes way only for a peer that has been seen to count writes.

## The exact rules, as of 829a8b69

- With `--fence`, a node that starts without word from the other first runs that command, every 10 s
  until it succeeds. The command is ended if the link returns.
- A node that has heard the address answer is a standby, even if it was the last seller. It refuses
  `start --force` while the address answers.
- A node that has heard that it is behind never starts unasked, even after a boot.
- If the seller's daemon was stopped cleanly, or the service has an address, the standby allows that
  daemon 90 s more to come back.
- After three failures, the service moves once if the other node is level, and is then tried every
  30 s.
- A seller that was frozen, and wakes after a takeover, is stopped before it writes if it meets the
  other node within 2 s. Otherwise it sells until it meets that node, or hears it answer at the address.
  Then the one that has written less stops. Each seller's ARP questions say how much it has written.
- A unit that waits for its restart raises `NOT_SERVING` on both nodes. After three crashes in a row,
  that lasts until it has run for 30 s.
- A seller asks every 2 s whether another machine has its address. If so, or if its network card has
  no link, both nodes raise `SERVICE_UNREACHABLE`.
- A linked standby asks for the address every 2 s too. After 6 s without an answer both nodes raise
  `SERVICE_UNSAFE`, since a cut would then pass for the seller's death.
- Each ARP question is sent both from 0.0.0.0 and from the node's own address, since a switch may drop the first kind.
  A router may answer the second kind for any address, so that answer counts only from the card whose questions the runner has heard, in this run or an earlier one.
- When two sellers meet, the one that has written less since it last stood by stops, unless the other has failed three times.
  The pair is diverged, and both versions are kept. twinvol counts writes, and
  not sales. A start's writes count only once a unit is up and running, so a database's recovery does not. A unit that has no file
  open on the volume is not enough while one that has is still starting. So let a database tell systemd when it is ready, as with `Type=notify`.

A seller that fails during a cut reserves the address between its tries, since the standby lacks its sales. A standby without its link raises `NOT_SERVING` after 30 s without the
seller's ARP questions. A command that still waits once `NOT_SERVING` is raised gives way to the next one, and a `move` or `stop` calls off a start that has taken 20 s.

## Left open

`frozen_seller` failed its one run, on a host with a load of 75 on 32 cores. The freeze outlasted `WatchdogSec=`, and systemd's abort of the daemon was logged only about a minute after the waking. The new daemon made way, having written nothing, but only as the scenario's 120 s ran out. Why the abort took so long is not traced.
