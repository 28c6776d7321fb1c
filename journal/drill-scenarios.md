# Scenarios for the bugs that the drill missed

The drill passed on fd06d48 with all of [these bugs](bugs/) in it, because it never made the requests and faults behind them. Nineteen scenarios now do.
They were written by somebody who did not write the product, and know it through NBD, the command line and the documents.
[PROMISES.md](../testing/drill/PROMISES.md#scenarios-on-a-pair-of-their-own) says what each does, and has the new promises, 49 to 55.

Each is long, so the short drill plays what it did, and draws the same numbers from its seed. The full drill has a larger deck, so its seeds now deal differently. No existing scenario, rule or excuse was changed.
Each gets a pair of its own, since some leave a volume exclusive, a loss standing or a setting changed, and the drill's backups and lists of copies would carry that into later rounds.

## Results

All runs had `--area-mib 16`, on a machine with a load of about 35. fd06d48 was a release build, and the fixed code a debug build, at four points near the end of the fixes. Every run of each scenario in its present form is counted.

| Scenario | Bug | Fails on fd06d48 | How | Passes on the fixed code |
|---|---|---|---|---|
| `read-errors` | L1 | 4 of 4 | With nothing said to be on one disk, the peer lacks the sales, or gives EIO | 8 of 8 |
| `empty-under-holder` | L4 | 4 of 4 | The old cache replaces the sale on both nodes | 8 of 8 |
| `accept-under-holder` | L5 | 4 of 4 | The same | 8 of 8 |
| `accept-blank` | L9 | 4 of 4 | `accept` on the blank node exits 0 | 8 of 8 |
| `late-resolve` | L10 | 4 of 4 | It decides a divergence that it never showed | 8 of 8 |
| `late-accept` | L10 | 4 of 4 | It clears a loss that it never showed | 8 of 8 |
| `export-stopped` | L11 | 4 of 4 | It exports a node that lacks 1,000 sales | 8 of 8 |
| `suspend` | L13 | 5 of 5 | It reads old data, or carries out the old write | 6 of 6 |
| `damaged-metadata` | L14 | 4 of 4 | The node with the lone sales does not start | 8 of 8 |
| `both-full` | L15 | 4 of 4 | The copy lacks 4,000 tickets on both nodes | 8 of 8 |
| `both-restored` | R1 | 4 of 4 | 2,000 lost sales are logged as 1 block | 8 of 8 |
| `short-rollback` | R2 | 4 of 4 | The node answers alone, and no loss is reported | 8 of 8 |
| `cut-short` | R7 | 10 of 10 | The node passes for a mirror, and then gives EIO | 14 of 14 |
| `copied-over` | R8 | 4 of 4 | The node answers alone from the old files | 8 of 8 |
| `restored-loser` | R11 | 5 of 5 | Reads give EIO, and nobody says `OLD_DISK` | 6 of 6 |
| `large-trim` | H8 | 2 of 2 | The peer never catches up | 6 of 6 |
| `trickle-queue` | H3 | 2 of 2 | 4,096 sales take over a minute | 6 of 6 |
| `trickle` | H3 | 1 of 1 | 1,423 sales in a minute | **5 of 7** |
| `diverged-flaps` | H7 | 1 of 1, with `--flaps 600` | After flap 557 the nodes do not meet within a minute | 3 of 3 with 40 flaps; **not run to 600** |

Two were made harder after they had passed on fd06d48. `large-trim` now fills the volume with more than the peer has room for. `cut-short` lets the node come to rest before it is killed; without that it failed only 1 of 4.

`diverged-flaps` shows H7 only with hundreds of flaps, which took 22 minutes; the default is 40. The run of 600 on the fixed code was stopped after 487, short of where fd06d48 failed.
By then no meeting had outlasted the link timeout, where about 200 had on fd06d48. Its flaps took longer, and the node said 34 times that its peer was too slow, since flaps count towards that.

## `trickle` still fails at times

One seller on a link of 100 or 150 kB/s made 24 and 36 sales a second in the two runs that failed, and the pair said `connected` nearly throughout. The other five needed most of their minute. Nothing was lost.
The likely reason is that [the rule](rules-in-detail.md#a-slow-link-or-peer) lets a peer add 20 ms and ten local commits to each write, which on the drill's disk is about what this link takes.
The scenario's bar is in no document. It stands for "a pair that is worse than a cut one goes on alone", and was left as it is, so a full drill often fails on it.

## Not done

- Both disks blank at once. Only the database drill has that, in `empty-directories`.
- An operator who acts on whatever `status` says, after any fault. `restored-loser` picks the winner by `OLD_DISK`, and `both-restored` and `accept-blank` follow fixed steps of the runbook. Nothing follows the steps for a missing mount (L17) or a planned move (L18).
- Read errors with a crash in the repair (L2, L3), damage to the last commit (L21) or the memo, and `hold --take` answered late.
- The long turns of H5. `large-trim` has a copy, but far too small a map, and times nothing. `both-full` does not aim at the endless meetings of H6.
- These scenarios check tickets and single blocks, and do not run the recorded load beside their faults. The two with a holder use one NBD client, and no file system.
