# Of two sellers, the one that has written more goes on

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

## Without the link

Each seller's ARP questions carry its count. What is heard is never newer than the truth, and a count only grows while the address answers, so the two do not both make way.
The count is in the target hardware address, after two bytes that mark it, so a network may drop the padding. Its 32 bits stop at their maximum, which can only keep both selling until they meet.

It is repeated in the padding, as milliseconds, where 0.3.0's runner sends and reads it. So a seller's old runner, which an upgrade leaves running, works for the new daemon.
A daemon of 0.3.0 sends a time there, so a node makes way only for a peer that has been seen to count writes.

## Left open

`frozen_seller` failed its one run, on a host with a load of 75 on 32 cores. The freeze outlasted `WatchdogSec=`, and systemd's abort of the daemon was logged only about a minute after the waking. The new daemon made way, having written nothing, but only as the scenario's 120 s ran out. Why the abort took so long is not traced.
