# `recover` tries its SQL, and the SQL leaves a mark

## The problem

`recover` foresaw conflicts from its own model of a schema. A tester found six ordinary schemas whose SQL never applied ([Q30](bugs/Q30-the-sql-never-applies.md)), and three in which it broke a foreign key
([Q25](bugs/Q25-the-sql-breaks-a-foreign-key.md)). Its check read every child table twice under the lock: 32 s for one row beside ten million. And only the rows kept it from applying twice ([Q27](bugs/Q27-the-sql-applies-twice-or-elsewhere.md)).

## Choices

The rejected options were not built, so they have no figures.

| Question | Chosen | Rejected |
|---|---|---|
| Who finds what cannot go in | The winner's own database, on its overlay. The script is the real one, but notes each fault and rolls back | A larger model would still lack the next kind of constraint |
| When it ends | When a round has no fault. After eight rounds, or any error that is not a row's, there is a gap and no SQL | Writing SQL that is known to fail |
| Which rows are checked | Those that it touched, noted by `RETURNING` or by temporary triggers | Leaving the keys on would run their cascades. Comparing the sets of all dangling rows is exact, but reads every row |
| What the mark holds | A hash of each change, under the base's id and the loser's name | A name alone cannot say what is left after SQL that was made before the loser's last sale. Without the base, an equal change in a later divergence would be dropped |
| Where PostgreSQL keeps it | In the comment of a view | A new table stops a subscriber to all tables, and a dump by a user who may not read it |

With ten million rows, the SQL for one new row and one update now takes 0.09 s in SQLite. With five million rows in PostgreSQL, `recover` took 56 s for 225,000 changes, and their SQL 52 s.
These are single runs on an overloaded machine.

## Wrong guesses

- `exit_on_error` ends PostgreSQL even at an error that a procedure catches, so the trial's procedure turns it off for itself.
- A prepared transaction was first rolled back by each trial, which failed in the second round. It now goes when the version is opened.
- `SHARE ROW EXCLUSIVE` seemed enough, once the order of the locks was mended. But it lets a till lock a row and then wait for the table.

## What is left

- A full-text index with external content is rebuilt under the lock, which reads its whole table.
- A deleted parent costs one reading of each child table that has no index on its key.
- If two groups of changed tables are each busy all the time, the SQL never gets all its locks, and says so after 10 s.
