# Checks that had become weaker

A review of 0.2.0 listed twelve promises and tests that were weaker than in 0.1.0 (74529b7), and what the checks let pass. This is what became of each.

## The twelve

| Commits | What had changed | Now |
|---|---|---|
| c7f46926 | A fault test waited 35 ms | Put back, with [K1's fix](../bugs/K01-a-rollback-hides-the-last-sale.md) |
| 4575dcd5, cb4994fd | The oracle took a possible loss for a certain one | Put back, with the same |
| a671c2b2, b0b23336, 08e62c0e | The leased stamp, and a torn save that waited for a lull | Put back, with [K7's fix](../bugs/K07-a-power-loss-passes-for-a-restore.md). The guarantees still had its exception, which has gone |
| da2d4aee | A standby may not take over after a brief split | That now takes the short settings. With [the shipped ones](../bugs/T04-a-blip-puts-sales-on-one-disk.md) a link gets 0.7 s, as in 0.1.0. **Not quite as it was:** a slow peer gets 1 s, where it had several |
| 7e27a42f | No real incident had the shipped patience | `make test` runs a fifth of them again with it, and `make test-shipped` all. Those that set their own and had a twin have a second, which is shipped |
| a53b3c80 | In the drill, one separation excused all later sales | It excuses them only until the pair is mirrored again. In 0.1.0 a separation that a sample saw excused them all, and one between two samples excused none |
| fd1db7c3, bec769cd | Fewer seeds | Both are put back, at 250 and 1,998. One of those 1,500 schedules failed by K43, until the timing changed. The test lets pass that seed and failure alone, and a story keeps it |
| dbf1a65e | A rollback may take a write that was only read | Kept. 0.1.0 had no such audit, and promised this only for acknowledged writes. Its story and 1,500 neighbours now pass without the allowance, but no read waits for the memo, so that is by timing |
| 15013791 | The drill judged no rivals within 20 ms beside a hung disk | The old rule was wrong, since such writes can cross on the link. They are judged again: their order may not change once a read, sent after those 20 ms, has shown it |
| 2325f04d, 27951490, 1656c2c5 | Read errors spared the map | Cannot be put back: without that, 16 of those 25 incidents fail, since a node that cannot read its map waits or fails, and makes no holes. `errors_that_strike_the_map_too` fails every read for up to 25 s, at 20 steps of a meeting, and demands each sale with no restart. **The wait is new since 0.1.0** |
| 7fd3991b, 5d669a60, c2bd10ed | The real files may take 42 MiB more than their data | Kept. That bounds three files that grow and shrink in steps; the rest may grow by 1 MiB, as before. In the simulator, the files must have exactly the same size at rest after ten times as many writes, and within 16 blocks after 10,000 flaps. On a real file system, all the files together must again grow by at most 1 MiB over 256 MiB of overwrites, in one of four rounds. **A leak that shows only there, and only as a rare step, would pass** |
| c062c831, 6341f44b | G55 and G9 had exceptions | G9 is put back ([K52](../bugs/K52-flaps-undo-a-long-resync.md)). 0.1.0 had no G55, and made no promise about a trim of holes. So that is stronger even with its exceptions, which stay |

## What the checks let pass

| What | Now |
|---|---|
| No schedule had the shipped patience | The seeds from 19,000,000,000,000 on have all the shipped times and limits, but for the store's sizes. The simulated incidents run with that patience too |
| A false loss or divergence, an unanswered request, an endless meeting and an unbounded history were lesser failures | They are grave, and so is a false report of an old disk. Either grade has always failed a run |
| Excuse 6: any of the last mirrored writes could pass for one in flight | Not one that the other node acknowledged, unless that node's memo was out or it went back too |
| Excuse 15: one flipped bit in the records excused any refusal to start, for ever | It takes two damaged pages in one file, neither of which has been written again |
| Any hole or damage excused any count of damaged blocks in `verify` | Each version answers for its own damage, and for the holes that it lists and may have |
| In the storm, a stall that had ended a second before explained a split | One must last until 0.2 s before it |
| A script that aims at a race could be broken for good, and one that Python could not load showed its bug | Five broken tries fail, and so does that |
| Nine stories with a `known` line were in no document | A test demands that the known issues name each |

The narrower excuse 6 found a loss, [T114](../bugs/T114-a-lone-sale-hides-the-last-mirrored-one.md). The fresh schedules found [T111](../bugs/T111-a-possible-loss-passes-for-a-certain-one.md) and [T112](../bugs/T112-two-full-disks-diverge.md), and the incidents with the shipped settings [T113](../bugs/T113-a-failed-disks-blocks-are-called-damaged.md).

Two checks had the simulator's own settings built in. One waited 12 s for an answer beside a hung disk, where the shipped node waits 120 s. The other waited 40 s for a hole to be mended, where the pause between tries grows with the fault. Both now follow the setting, and are the same for the older seeds.

About 125,000 fresh schedules of all six kinds were run. Beside those two mistakes of the checks, they found T111, T112, [T116](../bugs/T116-a-blind-start-drops-commits.md) five times, [T117](../bugs/T117-a-lying-read-passes-for-allocated-zeros.md), K43 three times and a needless close at an `accept` (K48).

## What they still let pass

- Excuses 3, 8, 9 and 14b, which cover K15, needless divergences and needless errors.
- The simulator has no file times, no TCP and no changes of settings.
- A script that aims at a race passes if it never shows its bug.
