# Q302: `recover`'s SQL removes sales that the loser had put aside

Status: fixed for deletes; open for sales that new ones with their numbers overwrite
Found by: an independent tester.

## How it showed

`recover` exited 0, and its SQL removed up to 20 of 20 mirrored sales. They were listed.

## Cause and fix

[The rule](../recover-deletes.md) had exceptions that rested on no fact.

| The loser had | It was taken for granted that | Now |
|---|---|---|
| Kept them in a materialized view | Only tables hold rows | Each filled view has a digest, and a new or changed one counts as a changed file |
| Kept them in `log/`, or in a file named `pg_*` | Those are PostgreSQL's | Its own files are named one by one |
| Added one to a total, which the winner raised by as much | `same_on_winner` is brought | It counts as left behind |
| Exported them, and restarted the sequence, or sold the same seats again | An update is of the same row | Still open. [Two rules](../recover-updates.md) did more harm, and were undone |

## Cost

A sale that was in flight at the cut holds back the deletes too. Each materialized view is read in all three versions.

## Tests

`a_sale_that_the_loser_kept_in_a_materialized_view_stays`, `only_postgres_own_files_and_an_unchanged_view_let_a_delete_in`, `a_sale_that_the_loser_added_to_a_total_like_the_winners_stays`.
The database drill's `recover-voids` shows that deletes still go in.

Expected to fail: `the_next_days_sales_do_not_pass_for_counters`, and three that begin `an_exported_sale_is_not_overwritten`.
