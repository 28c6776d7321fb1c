# Recovering sales

## The problem

The runbook compared the loser's rows with the winner's. For 206 changes it listed 225 rows ([U13](bugs/U13-the-list-of-missing-sales-is-inexact.md)),
looked at one table, and did nothing to put them back. With [the base](base.md), each row's three versions show who changed it.

## Choices

None of the rejected options was built, so they have no figures.

| Question | Chosen | Rejected |
|---|---|---|
| Who reads the files | The database's own program, on an overlay. `postgres --single` needs no role, password or socket | A linked SQLite would parse the peer's bytes as root. A second server needs a role's name, and a wait for its start |
| As whom | `nobody`, after changing the files' owner on the overlay | As `postgres`, it could open the live files and socket, which no network namespace hides |
| Where rows are compared | Lines through `sort`, and one merge for both databases | A join needs all three versions in one server. `ORDER BY` depends on collations, and spills into a volume that may be full |
| Cleaning up | A shell that waits for the end of a pipe, so it also works after SIGKILL | A private mount namespace copies the service's mount, and can keep its device in use |
| The order of statements | Triggers and foreign keys off, all removals, all additions, and then [a check of the rows that were touched](recover-trial.md) | Sorting tables by foreign keys fails on cycles and swapped unique values. Triggers would repeat what the list already has |
| A table without a key | Whole rows, as a named gap | SQLite's `rowid` changes with `VACUUM`. And an insert without a key could apply twice |
| A list with gaps | Written, with exit status 1 | An error would let one log table hide all sales |

## Conflicts spread

Comparing row by row is not enough. If both sides sold a ticket 7, the loser's payment for it may have a free key, and would go in against the winner's ticket, with
every constraint satisfied. So conflicts follow foreign keys and unique values. The ties are sorted on disk, and read again until nothing more is marked.
A table in which each row refers to the one before could take a pass for each row, so after 32 passes all tied changes of that table are held back.

Values are tied by their text, where the schema shows that to be enough. Any other is tied to its whole parent table, as a named gap.
Letting the database look up each row's parent would be exact, but costs a lookup for each row of three versions, and cannot compare one version's key with another's.

Equal changes on both sides are conflicts too. Two tills that each turn a count of 5 into 6 have sold two tickets.

## Size

One table of ten million rows, with 205,000 changes, through real nodes. These are single runs of an unoptimised build on a busy machine, so they give only the order.

| | Time | Largest of its processes, without the overlays |
|---|---|---|
| PostgreSQL | 35 s | 100 MiB |
| SQLite | 104 s, of which 60 are `quick_check` | 49 MiB |

## The gaps of foreign keys and triggers

| Gap | What is listed, without SQL |
|---|---|
| A changed table has an `ENABLE ALWAYS` or `REPLICA` trigger or rule, a deferrable exclusion constraint, or a foreign key of a computed column or of one partition | Its changes, as `unforeseen` |
| A foreign key has values that only the database can compare, such as a date with a timestamp, an interval, or `'007'` with 7, and some row at its other end is in conflict | Each change that it could tie to that row, as `unlike_key` |

## Wrong guesses

- Run just after two sides had met, `recover` was refused in half of the drill's rounds, since the replica was not whole yet. It now waits.
- A test expected a committed update, and the list rightly lacked it. With `synchronous = FULL`, SQLite does not sync the removal of its journal, so the volume still had it, and recovery rolled back.
  The list has what would survive a power loss.
- `quick_check` was expected to report damage as a row. For a bad root page it fails, which at first counted only as a gap.
