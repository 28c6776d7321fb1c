# An update may be another row with the same key

## The problem

A delete and an insert with one key look like an update. `recover` suspected only the last rows of a table whose key is one whole number, and trusted every other update.
Testers then overwrote mirrored sales through a restarted sequence and the next day's sales of the same seats ([Q302](bugs/Q302-four-more-ways-to-put-a-sale-aside.md)),
and booked a payment on another sale through a text key ([Q26](bugs/Q26-a-payment-goes-to-another-sale.md)).

## The options

| Option | Verdict |
|---|---|
| Add a sign of reuse for each find | Not built. The next history would lack that sign |
| Apply no update beside anything that is left behind | Not built. A till's counter would wait while its sales went in, and its next sales would fail |
| Suspect every update but for UUIDs, sequences and filled nulls | Built first. It changed the lists of ten existing tests |
| **The same, and read SQLite's hidden rowids** | Chosen. Three of those ten are then as before |

SQLite puts a new row above all others. So a row that keeps its hidden rowid, below an unchanged row, was never deleted. An `INTEGER PRIMARY KEY` shows no such thing, since the application may choose it.
PostgreSQL records nothing that tells an update from a delete and an insert once the old version is pruned.

A sequence has gone back if it has another file, as after `RESTART`, or stands below a key of the base. To compare it with the base's own value was wrong: the base's recovery moves that on by up to 32.
One that was set back, and has passed its old end again, looks as if it had only risen. But it cannot have passed a row that stayed. So on the loser it vouches only for rows below an unchanged one.

## Three exceptions that are no proof

| Exception | Without it |
|---|---|
| Ten unchanged rows refer to the row, or one with a fresh key | A count in a till's row would hold back all its sales |
| The winner has updated ten or more rows alike | [A price rise](bugs/Q225-a-price-rise-holds-back-all-lines.md) would hold back every line. It no longer counts on the loser, where it let sales be overwritten |
| [A counter](bugs/Q301-a-held-counter-stops-a-till.md) | The next sales would fail |

Each can still be wrong, and the first two have a test that is expected to fail. Its rows are just those of the harmless history, so no rule on the rows can pass both.

## The cost

- Beside a log or any conflict, the loser's other updates are conflicts, with the new rows that refer to them. The commonest is a refund that changes a 0 to a 1, under an `INTEGER PRIMARY KEY` without `AUTOINCREMENT`,
  or under a PostgreSQL key without a sequence or a UUID. So is an update of a sequence's very last rows. The operator enters them by hand, and until then a total or a stock can differ from its sales.
- If one side has updated such a row, as for a new address or price, what the other side wrote for it is a conflict.
- One more pass over the rows, and two more and a sort if any row is a suspect.
