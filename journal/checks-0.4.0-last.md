# The last independent check of 0.4.0

The tester wrote none of the product. The last checks ran on a plain release build with the product's code of **143aab1f**, and with fresh seeds.
The machine had two to four times as much work as cores. Power losses were real: a disk under ext4 dropped or tore its unflushed writes.

**No write was lost, and no read was wrong.** One round of the drill failed on a wait, and the record flagged two bases. Both are explained below.

## On the final code

| Check | How much | Outcome |
|---|---|---|
| The record, default settings, in one profile with the short patience | 62 rounds, 3.0 million writes, 2.2 million reads, 123 power losses | No promise broken. Two bases were flagged, and one round ran out of time |
| The record, `trailing_memo` | 51 rounds, 3.0 million writes, 2.3 million reads, 108 power losses | No promise broken. One round ran out of time |
| The record, one node on 0.3.0 | 10 rounds, 0.1 million writes, 24 power losses | No promise broken |
| The record's controls | A lying disk, the wrong node, a backup of many moments, two wrong bases | Each failed, as it must |
| The drill, default | 136 rounds, 122 power losses | **One round of `trickle` failed** |
| The drill, `trailing_memo` | 136 rounds, 127 power losses | Passed |
| The database drill | 34 rounds with each setting, and 4 of `recover`; 69,674 sales | Passed |
| The seven fuzzers | 180 s each, after 120 s on 829a8b69. `peer`, `disk` and `store` got only 1,600 to 4,100 inputs each | Nothing |
| `make test-upgrade`, `make test-rolling` | Whole | Passed |
| [Earlier releases' files](../experiments/earlier-release.sh) | `store-4`, `store-5`, `memo-4`, `memo-6`, 0.1.0, 0.2.0, 0.3.0, `store-8` and 829a8b69, each killed with a write on one disk | Every byte of the volume and a copy. From 0.2.0 on, of two snapshots too, and the chain went on and restored. So did 829a8b69's backups at head office |
| The earlier bugs' scripts | 96 | 68 found nothing, 25 need guests, and the [three outdated ones](checks-0.4.0-reproductions.md) failed as before. U10's two passed |
| The planted bugs | All 196 | All caught: see below |
| `retire` among faults | 16 walks with 20 power losses, after 36 on its first commit | No retired node sold, and each missing sale was reported |

- **`trickle`** wants 4,096 sales in 60 s over a link of 100 or 150 kbit/s. That round made 3,187, at a load of about 120, and the node tried the link again every one to three seconds.
  Side by side, six rounds then took 21 to 36 s on this code and 23 to 46 s on 829a8b69. So it is no regression that this shows, and the cause is not traced.
- **The two bases** each lacked a write that both volumes had. The three writes that the checker named had been in flight as the link went, and were answered later.
  Presumably the leader had the first try, and the follower made a second alone. O85 promises only what the histories show, and `recover` lists such a row as `same_on_winner`. The checker is stricter than that.
- **The two rounds** had two busy writers on slow disks, and were not level 40 s after their last fault, so their last reading of the volume is missing. One was level 0.4 s later. In the other, each node kept leaving its peer as too slow.

## What the record did not judge before

[Its patch](../experiments/recorder.patch) now adds these. The rest is as in [the earlier check](checks-0.4.0-promises.md).

| Promise | How | On the final code |
|---|---|---|
| A snapshot has every earlier write, on both nodes (O70, O71, X21) | Snapshots are taken among the faults, and read on both nodes at the end | 75 |
| It is of one moment, and so is `NAME@now` (O31) | No block may be older than a write that was answered before another in the image was sent | Each of those, and each backup read |
| A backup at head office restores exactly (O75, O76) | Backups run and are killed among the faults. The last is checked, restored and compared | Each round with snapshots |
| A base has what both sides have, and nothing that one lacks (O85) | It is compared with both volumes and the record | 15 |
| Damaged data is never served (G47) | Blocks get a flipped bit or another's contents, under load | 73,349 blocks |

Neither it nor the drills judge the service, the fleet, security, monitoring or any promised time.

## Aimed at the day's changes

| Change | Trial | Outcome |
|---|---|---|
| Foreign keys of unlike types | [Random schemas](../experiments/recover-at-random): 700 of SQLite's, and 41 pairs of PostgreSQL's types | No child met a wrong parent. [U570](bugs/U570-a-value-in-another-spelling-fails-the-sql.md) was found, and is fixed |
| Virtual indexes | 350 random schemas | U571: in 14, an index that the application fills found the wrong sale, with no gap. It is [fixed](recover-indexes.md), and they pass |
| `retire` | The retired node's memo is deleted or zeroed | It still sells nothing |
| Hashes on the disks' threads, brief turns, the pacer | About 35 rounds with rot, deep queues, pauses and long fetches | No promise broken. One pair of writers kept leaving each other, as above |
| Leaving a peer | Flaps, 200 kbit/s, and routes that grow to 20 to 120 ms | Mirroring was back for good within about 10 s |
| The same | A route of 300 ms, at 200 writes a second | The pair is never level under that load, and an idle resync moves only 48 blocks a second. 0.3.0 does the same, and health warns of the round trip |

## The planted bugs

The list had not been run as a whole for this release. On 829a8b69, **three of its 191 were caught by nothing that was tried:** up to two minutes of the likeliest tests each, and 600 schedules or more for one.

| Bug | Why | Now |
|---|---|---|
| `any-memo-is-current` | No test made a late memo's sale unreadable together with the commit that vouches for it | `a_late_memo_does_not_show_that_an_unreadable_end_hides_no_sale` |
| `carried-past-a-gap` | It takes a small commit that overlaps one too large to carry | `nor_does_one_while_a_small_commit_overlaps_a_large_one` |
| `try-is-forgotten` | Its test had one seed, and only about half of the timings show it | That test has 16 |

The product passes all three. A search for one bug could take ten minutes, so most bugs now name a test that has caught them, and `make planted` tries that first.
On the final code the script judged 20 bugs, and was then stopped for time, before its row without a bug had ended. A quicker driver ran the same programs for the others.
Each test and nearly each seed that caught a bug was also run without it, and passed. `no-log-reserved`, `put-back-on-another-chain` and `replica-reads-the-volume` had escaped their last finders, and needed others.

## Not run

The scripts that need guests, and T22's. The drills at the length of their targets in the Makefile, on XFS, or with `--auto-merge`. The drill on the planted bugs.
The restores of the memo in the earlier check. The build that is laid out by a profile. The refusal of formats 1 and 2 with their real programs.

## Fresh schedules, and one later change

147500 of twelve kinds ran on 143aab1f, from seed 52000000000000 on. The grave failures were [a wrong mark](bugs/U603-a-copy-without-its-map-lacks-marks.md), which is fixed,
[a base that is too old](bugs/U601-a-base-lacks-a-shared-part-of-a-block.md) and [a snapshot's unanswered write](bugs/U604-a-snapshot-has-an-unanswered-write.md), which are open, a needless divergence, and [a false alarm](bugs/U602-the-oracle-audits-a-stretch-without-the-memo.md). The lesser ones were needless errors and copies, and most were not traced.

That fix is the only change to the product since the checks above. It alters what block status says of a copy that is still arriving.
