# An independent check of the tests that changed since 310ae4ea

A fault test may only be replaced by one as strict. A reviewer who wrote none of these changes read those up to ebc0ce1f. The verdicts are model-labelled. A row that names no run rests on reading.
The reviewer's own mends, in 3815d3c3, only tighten checks, and have had no second one.

## What was weaker, and is mended

| What | Outcome |
|---|---|
| fd1db7c3, unmarked, let any number of ordering schedules fail a write, in two of the six kinds. The bug that it excused had been fixed | The excuse is gone, and they pass |
| 00fa9ddd sorted the record of writes, so `peak` read back only the lowest blocks | It reads a random sample, as the other parts do |
| 90b3b237, unmarked, let a run exit 0 after any failure of its second binary, even wrong data | Wrong data fails it again |
| c6c165e3 speaks of two tests, and took the default patience from five | Three have it back, and pass |

## What is still weaker

| What | Evidence |
|---|---|
| fd1db7c3 also cut those schedules from 250 seeds of each kind to 100 | Of the 900 that went, one fails a write: 11000000000155 with `--switches`. It shrinks to the open part of [N234](../bugs/N234-the-only-writer-leaves-as-its-disk-fails.md) |
| bec769cd, unmarked, cut the test of N340 from 1,998 seeds to 51 | All 1,998 were run once, and pass |
| A second binary's other failures only print `NOT FINISHED` | So give the binary that is under test first |
| The guests have a cheaper clock, and no defences against speculation (de7b194f, 1a055082) | No check changed. But their times cannot be compared with earlier ones |
| fef9a52a lays `lived-in` out for a shorter log if the disk is small | That is the log which the product would have there. Such a run shows no full lap of 4 TiB |

## What is sound

| Change | Verdict |
|---|---|
| 00fa9ddd, one load generator | The drill's checker has only new names. Every byte is still compared, each sector now names its place, and the ledger allows the same values as the three records that it replaces. Requests are timed from the same moments. No test still looks for the old data's label |
| a55f8837, repeated read errors in the oracle | It drops only entries that equal the new one |
| c6c165e3, the two tests that it names | They are about a full lease, and a state that is read without one |
| be6e4077, the bare mount point | The same three cases on the real daemon, and one more |
| fe34e3ba, the service's judge | It was wrong: the runner asks for the address only after the turn's decision |
| 36a1780d, the damaged last commit | It was wrong to demand a loss of a block that the memo could mend. Its assertions are the same |
| ab4b8673, 53a9e5f2, 25e2a8bb, b28ef593 | Unmarked changes of workload, in tests of the same day. Each gives the fault more chances |
| d6fee3ca, the twins of the incidents | Only a twin may split. The originals still count their separations |
| c35227bf, bec769cd, 82915ab2, a4b05a04, 9d5a794b | Expected failures become plain tests, with the same limits. The lossy link has its 100 ms back |
| e746ce99 | It deletes three tests and a planted bug with their feature. The product's files are again as they were before 6c829af4 |
| ba2aa934, ebbcaf68, 7611ba63, 1c358807, 1cadc84a, d1c5590f | They follow a change of behaviour, and ask no less |
| The storm's targets | Level within 30 s in place of 60, and 0.1% of a core in place of 0.5%. Each softer target stands beside the strict one |
| 50ecec1a, 2f64b358, 2c2a3b82, 06361050, 9276cb34 | Only setups. A planted bug that times out is not counted as found |
| b0cffa12, d56940d8 | Only names |

## The last check's own changes

| Change | Verdict |
|---|---|
| 1b223d88, 1f6fe6e9, 8523ce51 | Each is stricter than what it replaced. The drill counts whether the node saw its damage, and does not demand that |
| b72cc332, six ported tests of refused room | Three are as strict, and the first now cuts the power too. One has the new rule for a full journal, as [that check](round-7.md) says. Two lost assertions about format 6's holes, so the last no longer shows that a dump or a hole was made |
| 8ce360fb, which came after it | The oracle was wrong, and now judges both copies |

## The newest parts of the product

These were read for losses and wrong answers: custody of a copy, deposits, an import's advance, the short hello, the courier, `verify` in parts, a dump's frames and the sweep's crowds.

- Custody could leave a copy whole on neither node ([N490](../bugs/N490-a-rolled-back-keeper-gives-up-its-copy.md)), and was taken out.
- The short hello moved a field within protocol 17. So 310ae4ea, which also calls itself 0.2.0, does not mirror with later builds, and `status` does not say why. With real daemons, both stayed separated, and were level and equal once both were upgraded.
- A cut or a crash costs a long resync its unsettled deposits. The promise that it goes on where it stopped now says so.
