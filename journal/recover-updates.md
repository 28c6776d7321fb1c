# An update may be another row with the same key

## The problem

A delete and an insert with one key look like an update. `recover` suspected only the last rows of a table whose key is one whole number, and trusted every other update.
Testers then overwrote mirrored sales through a restarted sequence and the next day's sales of the same seats ([Q302](bugs/Q302-four-more-ways-to-put-a-sale-aside.md)),
and booked a payment on another sale through a text key ([Q26](bugs/Q26-a-payment-goes-to-another-sale.md)).

## The options

| Option | Verdict |
|---|---|
| Apply no update beside anything that is left behind | Not built. A till's counter would wait while its sales went in, and its next sales would fail |
| Suspect every update but for UUIDs, sequences and filled nulls | Built first. It changed the lists of ten existing tests |
| The same, and read SQLite's hidden rowids | Built next, and wrong. A tester found that plain tills then [sold seats twice](bugs/Q313-sold-seats-stay-free.md) or [stopped](bugs/Q314-a-days-counter-waits.md) |
| Hold back the sales with each such update | Not built. Without a foreign key nothing says which they are, and beside a log no sale would go in |
| **Hold an update back only on grounds** | Chosen |

The wrong guess was that to wait is always safe. A delete that waits leaves a row too many. An update that waits leaves a seat free whose sale has gone in.
And nearly every loser leaves something behind, such as a log, while few applications give a key out twice.

## The grounds

| Grounds | Why |
|---|---|
| Its number is among the table's last, and comes from no sequence | That is the number that comes again after a void |
| Its sequence stands below a key of the base, and has reached this one again | To compare it with the base's own value was wrong: the base's recovery moves that on by up to 32 |
| The table is replaced: ten or more rows are updated or gone, and nine are updated for each that is unchanged | The day was closed. A sequence that has passed its old end again shows nothing else, and a row may be equal by chance |
| That side removed a row that referred to it | A total must wait with its lines, and a seat with its void |

A key that is a text or has several columns shows no order. Such a row never waits for that alone. But if no old row refers to it, and fewer than ten new ones, the other side must not have written for it.

A UUID clears a row. Unless the table is replaced, so does a sequence, or a hidden rowid that is kept below an unchanged row, where SQLite would have put no new one.

## Exceptions that are no proof

| Exception | Without it |
|---|---|
| Ten unchanged rows refer to the row, or one with a fresh key | A count in a till's row would hold back all its sales |
| Ten or more rows are updated alike, unless they are all the loser's | [A price rise](bugs/Q225-a-price-rise-holds-back-all-lines.md) would hold back every line |
| [A counter](bugs/Q301-a-held-counter-stops-a-till.md) | The next sales would fail |
| The table lost no row and gained few, and others gained a row for every two of its updates | A train that sold out would be free again. Among the last numbers this counts only if the table gained none, the list has no gap, and one value was overwritten, which no new row has |

Each can be wrong: its rows are just those of the harmless history, so no rule on the rows can pass both. None lets one of the last numbers be overwritten while its copy in another table is in conflict.

## The cost

- One sale that takes the key of another, with none of those grounds, is taken for its update. [Q26](bugs/Q26-a-payment-goes-to-another-sale.md) has the tests.
- Beside a log or any conflict, an update on those grounds is a conflict, with the new rows that refer to it. The commonest is a refund of one of the last sales, under an `INTEGER PRIMARY KEY` without `AUTOINCREMENT`.
  A seat or a stock among such last numbers waits too, if more than one value was overwritten, or its table gained or lost a row, or the list has a gap. Without a foreign key its sales still go in.
- One more pass over the rows, and two more and a sort if any row is a suspect.
