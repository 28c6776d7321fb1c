# `recover` deletes only if it brings everything else

## The problem

A row that the loser lacks was voided, or moved. `recover` sought the place that it had moved to: by the columns' names, by half its words, and by the first bytes of new files.
Testers found a place that it missed after each fix: [Q220](bugs/Q220-an-archive-in-another-folder.md), [Q271](bugs/Q271-a-moved-booking-with-a-new-time.md), [Q272](bugs/Q272-an-archive-with-other-columns.md),
[Q273](bugs/Q273-json-with-times-hides-a-moved-sale.md) and [Q274](bugs/Q274-an-unlogged-outbox.md). Each time, the SQL deleted a sale because nothing showed a move.

## The options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Never delete | It also holds the voids of a cut in which nothing else is wrong |
| Seek a row's own values in conflicts and in changed files | It would keep most voids in the SQL. But it misses sums, encoded rows and compressed files, and a small number is found everywhere |
| **Delete only if nothing that the loser wrote stays behind** | Chosen. On the volume, a row can only have gone to a change that gets SQL, one that gets none, a gap or another file. The last three are known without a search |

An update that [may be a new row with an old number](recover-updates.md) counts as a delete. [Three places](bugs/Q302-four-more-ways-to-put-a-sale-aside.md) were at first excused without proof.

## A sale that would be there twice

If an amended sale's old line stays, its new line must wait. No rule for that is exact, short of holding back every new row.
A new row waited if it had a parent or half the values of one that stays. Now that deletes wait so often, one void would keep out all the sales of its till.
So at first it waited only if it had all that row's contents, or a value of it that at most 32 of the loser's rows have.

That was wrong: [it doubled an amended line of a long sale](bugs/Q303-a-line-of-a-long-sale-is-doubled.md). Nothing tells a sale of 40 lines from a till of 40 sales, and a conflict is better than a wrong total.
So a declared parent holds a new row of the same table back again, however many rows have it.
An update that waits [counts too](bugs/Q305-a-held-overwrite-doubles-a-sale.md), with the values and parents that it would take from its row. So does [a delete with any other conflict](bugs/Q311-a-sale-is-doubled-beside-a-real-conflict.md).

Without a foreign key, the line of a long sale is still doubled. Its rows are those of `a_void_that_waits_keeps_out_only_the_rows_that_may_stand_for_it` under other names: 40 rows share a value, one goes, and one comes.
So no rule on the rows passes both tests. These were weighed, and not built:

| Option | Verdict |
|---|---|
| A delete that waits holds back every new row of its table | Exact within one table. But one void, beside a log or a count that both sides raised, would leave all of a cut's sales to be entered by hand |
| The same, if at most 32 new rows share the value | It misses a sale whose lines are all written again, and a purge would hold back most sales to rare places |

The old line is a listed conflict, so the sale is right once the conflicts have been entered.

## The values of a purge

They were first kept in a map, which [grew with the purge](bugs/Q304-a-purge-that-waits-fills-memory.md). Only the chosen option was built in its place.

| Option | Verdict |
|---|---|
| Hold back every new row once the map is full | A nightly purge would keep out all the sales |
| A fixed number of counters | Values that collide would seem common, which errs towards doubling |
| Sort every value of the loser's | One void would sort the whole database again |
| **Sort only the values that a waiting delete and a new row may share** | Chosen. Two bitmaps of 16 MiB choose them. Their errors only add lines to the sort, so the answer is exact |

## The cost

- If both sides have sold with one series of numbers, or the application logs to the volume, all the loser's deletes are conflicts. The operator enters the voids by hand, and a purge is left to its next run.
- So is an update of a numbered table's last rows, unless it is [a plain counter](bugs/Q301-a-held-counter-stops-a-till.md).
- An update that went with a void, as of a stock, goes in while the void waits. So does a new row that shares no parent and no rare value with the row that it replaces, such as its JSON in an archive.
- If sales have a foreign key to their till or their fare, one void that waits makes conflicts of all the new sales that share it.
- If a delete waits, up to three more passes over the changes, one over the rows, a sort, and 40 MiB beside the sorter's. The time was not measured.
