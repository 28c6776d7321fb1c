# An update may be another row with the same key

## The problem

A delete and an insert with one key look like an update. `recover` [suspects](bugs/Q26-a-payment-goes-to-another-sale.md) only the last rows of a table whose key is one whole number without a sequence.
Testers overwrote mirrored sales through a restarted sequence and the next day's sales of the same seats ([Q302](bugs/Q302-four-more-ways-to-put-a-sale-aside.md)), and booked a payment on another sale through a text key.

Two wider rules were built. Each made the SQL worse for ordinary tills, so **both are undone**. The second is kept as [a patch](../experiments/suspect-updates.patch).

## The options

| Option | Verdict |
|---|---|
| Apply no update beside anything that is left behind | Not built. A till's counter would wait while its sales went in, and its next sales would fail |
| Suspect every update but for UUIDs, sequences, filled nulls and SQLite's kept rowids | Built first. Plain tills then [sold seats twice](bugs/Q313-sold-seats-stay-free.md) or [stopped](bugs/Q314-a-days-counter-waits.md) |
| Hold back the sales with each such update | Not built. Without a foreign key nothing says which they are, and beside a log no sale would go in |
| Hold an update back on more grounds, with exceptions for counters and seats | Built next. A second tester broke it with the histories below ([Q319](bugs/Q319-ordinary-updates-wait.md)) |
| **Suspect only the last numbers** | Kept |

## Why the second rule failed

Each ground for suspicion is also an ordinary day. The kept rule gets all of these right.

| Ground | An ordinary history that has it | Harm |
|---|---|---|
| Nine rows in ten are updated, so the table was replaced | The winner loads new fares, or the loser raises 300 prices | All of 300, or 80, sales waited |
| The same | One of twelve tills is retired, or old days' counters are purged | The counters waited, and the next ten sales failed |
| The same | Families book 92 of 100 seats, or an item leaves the stock | The seats stayed free, and the stock was too high |
| A sequence stands below a key of the base | One row was given a high number by hand, or seats were loaded with their numbers | Ten seats were sold twice, or 50 sales waited |
| A row that referred to it was removed | A basket is paid for | Its seat stayed free |
| No old row refers to a text key | Both sides sell on new trains, or the winner orders what the loser sells | 200 sales waited, or the stock was too high |
| An overwritten value is in a new row | A shift's takings were one fare | 300 sales waited |

One exception also let in what the kept rule holds back: a day's sales at a flat fare passed for seats, and overwrote 20 exported ones.

The wrong guess was that to wait is always safe. A delete that waits leaves a row too many. An update that waits leaves a seat free whose sale has gone in.
Nearly every loser leaves something behind, such as a log, while few applications give a key out twice. And the rows of a reused key are often just those of a harmless history, so no rule on the rows passes both.

## The cost

- A sale that takes an old key is taken for an update, unless it is among the last numbers. Q26, Q302, [Q317](bugs/Q317-one-equal-row-vouches-for-all.md) and [Q318](bugs/Q318-one-line-weighs-ten.md) have the tests.
- Beside a log or any conflict, a true update among the last numbers waits, unless it is [a plain counter](bugs/Q301-a-held-counter-stops-a-till.md). The undone rule let more seats and counters in there.
