# A fetch stays out of the log

**Problem.** A long resync filled the target's log, and the sales were rationed ([U10](bugs/U10-a-long-resync-rations-the-sales.md)).
Deposits, which go past the log, had been taken out of resyncs because each cut dropped some ([K52](bugs/K52-flaps-undo-a-long-resync.md)),
and because no short run had shown a gain. Short runs end before the sweep begins.

## What a long run shows

A split of 18 million real blocks on a fresh 4 TiB, resynced beside 15,000 writes/s with two kills. The stores were on a file system in memory that keeps such a block in 12 bytes.
One run each, on a busy machine, so only the bytes are to be trusted. The prototype also had a cheaper lookup on the source, and a less timid pacer.

| | 0.3.0 | A prototype with deposits |
|---|---|---|
| Level, s; of the split | 665; 0.55 | 263; 0.22 |
| Fetched, GiB | 68 | 68 |
| The target wrote, with its clients' writes, GiB | 217 | 103 |
| Its longest log, GiB | 12.2 | 2.9 |

## The rule

A fetch is only a little ahead of the sweep, whichever way its blocks go (`store/src/store/depositing.rs`).

| The blocks | Go | And wait while |
|---|---|---|
| At least four for each page of the map | To free slots, as deposits | 56 MiB are unsettled |
| Fewer, the last 16 MiB, or any on a full disk | Through the log | That has 1.75 GiB beyond its usual, or is nearly short. The sweep then hurries |

However long the log is, a fetch gets a fifth of what enters it. Otherwise clients who keep the sweep busy by themselves would stop it for good.

## What the prototype lacked

- **It bounded only deposits.** A split of under 8 million blocks on a full 4 TiB is too sparse for them, and would still have filled the log. So would copies, comparisons by hash, and a full disk.
- **It allowed 900 MiB of unsettled deposits,** which a crash of the target fetches again. The target for that is 64 MiB.
- **A quick meeting dropped them,** so K52's test passed only if the sweep won a race. Now a node settles them before it takes a link, unless that stands still for a second.
- Taking a block off the missing ones dropped all deposits, which ruled out copies with holes, and hashes. Now that does so only if the block was deposited.

## Considered

- **Claiming dropped deposits again on the same link.** That was built. It also asked twice for all that was on its way, which the simulator's check of G9 refused. The nodes now meet again.
- **Waiting only once the log is short.** It may grow to three times the last 15 s of writes, so it is never short while a fetch is fast. By then the sweep owes gigabytes.
- **Having the sweep follow fetched blocks at once.** A short resync would then pay for its second write before the pair is level.
- **Counting from the log's length at the fetch's start.** Each crash would have raised the bound.
