# The changed tests after 8fc41983

Somebody who wrote none of them read every change to an existing test, oracle, planted bug and promise.

| Change | Verdict |
|---|---|
| [Five tests that failed when heartbeats moved](0.4.0-heartbeats.md) | Three are as strict. One had lost a deadline, and has it again. One allows two sellers for 10 s, where its one seed had 5 |
| [A meeting's 10 ms](0.4.0-fetch.md) | As strict, but that the time is no longer judged beside rare delays |
| [The idle turn](0.4.0-idle-turns.md) | It counts instructions, and its limit is 2 for 4. The checker wrote this one, so nobody else has read it |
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
