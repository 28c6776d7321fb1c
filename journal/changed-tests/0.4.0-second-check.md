# The changed tests after 8fc41983

Somebody who wrote none of them read every change to an existing test, oracle, planted bug and promise.

| Change | Verdict |
|---|---|
| [Five tests that failed when heartbeats moved](0.4.0-heartbeats.md) | Three are as strict. One had lost a deadline, and has it again. One allows two sellers for 10 s, where its one seed had 5 |
| [A meeting's 10 ms](0.4.0-fetch.md) | As strict, but that the time is no longer judged beside rare delays |
| [The idle turn](0.4.0-idle-turns.md) | It counts instructions, and its limit is 2 for 4. The reviewer wrote this one |
| The oracle's bases | Stricter: the excuses for merges, promotions and restores are gone |
| The service's judge and runner | They only gain rules, for checks and for `--no-mount` |
| The fleet's table | As strict, with two more columns |
| `init_over_existing_data_is_refused` | The same `init` now succeeds on purpose, and a new test shows that it changes nothing. One with another size is refused as before |
| The admin API's roles | Wider on purpose, for `accept`, `settle` and a move. X38 now says so |
| `LivedIn::tick` settles deposits | Its earlier tests have none |
| T151's test, beside early writes | Unchanged, and a second one covers the writes that are still sent late |
| [A disk that did not fill](0.4.0-filled-disk.md) | As strict. Only the set-up has changed |
| [No excused seeds](0.4.0-early-writes.md) | Stricter. No simulated peer lacks early writes, so the old way is left to real daemons beside 0.3.0 |
| The holder in the fleet's row | As strict, around the new columns |

## What that reviewer had changed, and later changes

A third reviewer read these.

| Change | Verdict |
|---|---|
| The idle turn's instructions (4e0a452d) | Stricter: the limit is 2 for 4, and the machine's load plays no part. Three turns do for a thousand, since the clock stands still in both. It no longer sees the cost of missing the cache |
| Two sellers within 10 s (d886598d); the change of lead before the mean (617a0f0b) | Stricter. One adds two demands, and the other makes its demand earlier |
| [The storm's targets](0.4.0-storm.md) (7c0b4afd) | **Looser, on purpose.** They were restated for the shipped patience, and decide no exit status. The 300 ms, the six threads and the resyncs of pairs with two writers are no longer judged. A write counts as held by a cut until all that the cut caught are answered, so the queue behind those is left out too. The nine promises, the 1.5 s and the uncut pairs' splits are as they were |
| The package's stand-in for systemd (7f238e7e) | Stricter: a wrong pattern for the daemons now finds no unit. But nothing checked the backups' restart, for which it was changed. Now something does |
| [The full-text index](0.4.0-full-text.md) | Stricter: the same search must work with no rebuild by hand, for eight kinds of index |
| [`fleet settle`, and the backups' model](0.4.0-fleet-settle.md) | The refusal of a file is gone on purpose, and a new test has the refusal that remains. The model is stricter |
| G60's tenth, now "over any minute" (b6dda296) | **Looser** for a sparse fault, which may now take more than a tenth of its first 20 s. No test's limit has changed |
| `a_write_whose_first_try_is_older_than_the_history` | It has 16 seeds, the old one among them, since that one no longer showed its planted bug. The third reviewer wrote this |
| [Rare delays, and the driver's hashes](0.4.0-rare-delays.md) | The hashes are stricter. The comparison had lost its check of the map beside rare delays, and has it again. No time is judged beside them |
| [The pacer's harness](0.4.0-lulls.md) | By its account and a part of the change, the limits are the same. Those on the least pace do not see the seventh of the time that lulls take |
