# Q302: `recover`'s SQL removes sales that the loser had put aside

Status: open, and no fix has been tried
Found by: an independent tester.

## How it showed

`recover` exited 0, and its SQL removed up to 20 of 20 mirrored sales. They were listed.

## Cause

| The loser had | Why [the rule](../recover-deletes.md) misses it | A likely fix |
|---|---|---|
| Kept them in a materialized view, in `log/`, or in a file named `pg_*` | Such views are not compared, and `is_part_of` takes those files for PostgreSQL's | Count a changed view as a gap, and name PostgreSQL's own files |
| Added one to a total, which the winner raised by as much | `is_left_behind` takes `same_on_winner` for brought | Count such an update as left behind |
| Exported them, and restarted the sequence | `has_fresh_keys` trusts a sequence that went back | Compare it with the base's |
| Exported them, and sold the same seats again | `may_overwrite` counts only beside a gap | Count it beside a changed file too |

## Tests

Expected to fail: `a_sale_that_the_loser_kept_in_a_materialized_view_stays`, `a_sale_that_the_loser_added_to_a_total_like_the_winners_stays`, and the two that begin `an_exported_sale_is_not_overwritten`.
