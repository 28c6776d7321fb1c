# The review of 0.4.0's changed tests

A reviewer who had written none of them read every change to a test, a story, a planted bug, the oracle, the drills' checkers and the promises, from release 0.3.0 to 4291523f.

## Weaker, and mended

| Change | What was weaker | Now |
|---|---|---|
| The two incidents of T3 | A try that diverged was played again, four times at most, and checked nothing. A late write that lands alone diverges the pair too. The scripts had needed one run with no such try | No try is played again, and a divergence fails |
| The memory test | A busy machine moves thousands of pages, so any memory that was given back within the write passed | At most eight faults pass for moves. That is still weaker than none. **One run of 300 on an overloaded machine then failed, with 315 faults.** Whether those were moves was not recorded, and the message now says |
| `hostile_and_slow_connections` | After one failure beside 17 others it ran alone | It runs beside five, as in 0.3.0. That its daemon stood still was not traced |
| `holes_that_last_are_read_ever_more_seldom` | Its workload was changed so that it passed. With the old one the disk gets 9,534 failed reads in ten minutes, against a limit of 24. They are the sweep's, which has always tried four times a second on a disk that reads nothing, and now has a copy to move | A second test has the old workload and limit, with a readable log. The sweep's pace is unchanged |
| The service's judge | "Stops, though it has sold more" was waived after any four starts in a run, even sound ones | It is waived after three failures that one daemon has seen, as in the rule |
| `a_second_nbd_client_with_the_holders_command_line` | The newcomer that comes first after a crash was no longer tried. It gets in, as G27 allows | `an_nbd_client_is_fenced_if_a_newcomer_is_quicker` shows that the old client is then fenced |
| G64 | It gained an exception, for a write that waits through thousands of generations (U20) | The promise is as it was, and the guarantees list that EIO as a limit |
| `what_is_acknowledged_between_refused_writes` | Format 8 had 13% of its operations refused, and not 25%, since one seed made no sale | It has 25% too, and at most three of its 40 seeds may make no sale |
| `bursts.rs` | It named the old size of the journal, after the new one had failed | It has the shipped size and format 8, with the old bounds. One of those still holds only by its seed |
| `sales_go_on_while_a_side_that_loses_to_a_backup` | It kept format 7 only, to keep its draws | Format 8 runs too, with 9 ms for a sale in place of 8 |

## Weaker, and left

- **Most of the store's unit tests stayed in format 7.** They [now run in both](0.4.0-store-in-format-8.md).
- **One story of K43 keeps format 7.** The other two have format 8.
- **`package_update` no longer runs PostgreSQL's own script,** only the command by which that starts its unit.
- **Shrunk copies.** The code stays, and [four of its cases](0.4.0-full-disks.md) have no test. Only 0.3.0 can make such a copy.
- **A reader of `NAME@now` that goes back to offset 0** gets a new moment. That is the rule, and a stated limit.
- **Most incidents run in memory,** where a kill seldom finds a sync under way. Eleven modules and the simulator still have that.
- **`export`'s refusal of a daemon of 0.1.0** has no test.

## Sound

| Change | Verdict |
|---|---|
| The pool, from 192 to 226 MiB | The system was changed, and no limit of a test or promise. The manual has the new size. It is a margin, and no proof |
| 34 tests and three planted bugs of giving up, G50, G17, the drill's check 50 | The behaviour is gone by [the rule](../a-full-disk-keeps-its-copies.md). The oracle and the drill are stricter |
| Former replicas and copies under holes in the oracle | Each audit of a disk still demands every write. A copy under a hole needs some damage in the run, which is loose, but can hide only a needless copy |
| `two_full_disks_have_a_way_out` sells again after the power loss | A new test, and G17 promises a `release` in a cut only to a node that is full. The oracle still holds it to the earlier sales |
| T5's and K29's expected failures | They demanded what two like runs rule out. `allow_possible_loss` is called by no schedule, and excuses no certain loss |
| The memo's twins | The same damage, to both copies, has the same outcome |
| Tickets, `--cold`, U6, loopback, 0.2.0's refusal; G28, G38, G51, O3, O23, O31, O32, O34, V1, X11, X27 | Each follows its rule. What replaces a removed test tries the same intruder |
| Extras in place of ranges of seeds | Each test and each line of `make sim` has the seeds and the extras that it had. N310's exception is gone |
| The prototype's changed seed, and its three failing tests | All four are as in 0.3.0 |
| The other four scripts of `open-bugs`, and its stories | As strict or stricter |
| Format 8's tests of damage | Each ruins the twin too and demands the old refusal, or keeps format 7 beside a stricter case. The larger disk and the larger resync restore what those tests set up |
| `trailing_memo`, and its five cases in the promises | Each excuse needs that setting. The oracle had tried no rollback with it before |
| A takeover's recovery in the judge; `frozen_in_a_cut` after a watchdog's restart; `lost_carrier` | The same node must stop, and every sale is still looked for. They were read, and not run |
| Mended planted bugs | Each plants the same fault. They were read, and not run |

These unit tests changed without a record, and rightly: `a_refusal_counts_only_if_every_address_refuses` went with the trust in a refused connection, and two of `process.rs` lost the session and the control group.

## The second review

Another reviewer read the first one's own changes (4b373e24, ad0c8f6f, 6c424500, 5ab2ab05, b2ea1b1a), and every later change to a test, an oracle or a promise, up to e8fd3ad2.
They were read, and not run, but for the store's unit tests. No seed has changed, and nothing is tried until it passes.
That reviewer [moved the store's tests to format 8](0.4.0-store-in-format-8.md), which [somebody else has checked](0.4.0-third-check.md).

### Weaker

| Change | What is weaker |
|---|---|
| `a_seller_is_heard_where_frames_from_no_address_are_dropped` (25af49c0) | The standby must first have overheard the seller, which the test was meant to rule out. It also does that listening by itself, so the runner's own is not tested. [U70](../bugs/U70-proxy-arp-keeps-the-service-down.md) has what that costs |
| `KNOWN` in `random.rs` (85c068c3) | One schedule may fail one request. That is K43, a stated limit. The seed and the message are exact, and all else in the run still counts |
| `sales_go_on_while_a_side_that_loses_to_a_backup` (b2ea1b1a) | Format 8, which users run, has 9 ms for each seed, where 0.3.0 had 8 |
| The memory test (ad0c8f6f, 6c424500) | Eight faults may pass for moves, where 0.3.0 allowed none. Its one failure is still not explained |
| `bursts.rs` (5ab2ab05) | It passed in format 8 by its seed, and fails in 7. That hid [U90](../bugs/U90-rationing-forgets-the-heads.md) |
| G64 (ad0c8f6f) | Its words are as in 0.3.0, but the third cause of EIO is still there, as a limit. It replaces a write that took effect twice (U20) |
| A memo that is put back (29694580) | The window of 250 ms also opens if 0.3.0 makes the next start. That follows from the two syncs, but was not foreseen when they were chosen. By its commit, the other new limit is 0.3.0's too |
| The same window (a3fd722a) | A kill, and then a power loss before the next start, opens it too |
| K29's fix (05a08f9a, 59a91a50) | One real loss is now reported only as possible. That is a new limit, with a test that is expected to fail |
| One bad stretch (384166a7) | The guarantee now leaves out a stretch over both a record and its twin. K20 was to have no such exception; it is listed as a bug |

### Sound

| Change | Verdict |
|---|---|
| The limits that left the known issues (4b373e24) | Each is one that was decided. Each expected failure keeps its demand as its last line, and now reads the sales back first |
| T3's incidents, the service's judge, the newcomer after a crash, the holes with a copy (ad0c8f6f) | Stricter, or new |
| `what_is_acknowledged_between_refused_writes` (5ab2ab05) | The two old cases demand what they did. Only the new one may make no sale |
| `two_busy_writers_that_part` names its patience (b2ea1b1a) | It is the shipped one, and the test must still diverge |
| `s10` (9b9e1671) | The files of 0.3.0 have their old bound, and the twins have the same |
| D10 (2db2f310) | It follows G35 and G56. A report is still demanded, of that node |
| `accept-under-holder`, and the opening for D5 and D15 (feceff63, 2f6a9332) | Each had been stopped by K22's rule before its check, and now reaches it |
| The planted bug that moved, and the check of skipped chores (561d752d) | The same fault, and a stricter simulator |
| The tests of U40 to U42, U50 to U52, U73 and the new walks | New. `patience::the_peers_writes_excuse_no_narrow_way_out` was left alone, and the system was fixed (25460077) |
| `attach` over an unreadable head (bd2c71ae) | Format 7 has the old demands, and format 8 must mend it. Both read the sale back |
| The second office (459a72e8) | It waits for a fact where it had relied on time. The same sales are looked for |
| K29's former expected failure; the tests of K33, U53 and the sweep's memory | Stricter, or new |
