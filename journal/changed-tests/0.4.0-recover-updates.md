# Tests that changed with Q302 and the rest of Q26

Not yet checked independently. Each demanded SQL that [is now held back](../recover-updates.md).

| Test | Change | Why |
|---|---|---|
| `postgres_lists_what_the_loser_did_and_applies_it_once`, `postgres_sql_neither_applies_twice_nor_…` | The key of `sales`, and of `seats`, has a sequence. The assertions are the same | Their updates go in beside conflicts, which now takes a sequence |
| `an_r_tree_follows_the_rows_that_its_triggers_put_there`, and the second half of `an_index_that_the_application_fills_…` | The base has one more row, which stays. The R-tree must have it too | The loser changed every row, so nothing showed that an update was of the same row |
| `a_void_goes_in_if_all_else_does_and_…` | The update that both sides made is gone | It demanded a delete beside `same_on_winner`, which is Q302. `a_sale_that_the_loser_added_to_a_total_…` demands the opposite |
| `a_payment_is_not_booked_on_a_sale_that_took_its_sales_rowid` | The line of sale 19, which the winner updated, must be `key_maybe_reused`. A new line of sale 18 must go in | It demanded trust in a number that is not the highest |
| `a_refund_goes_in_with_the_update_of_its_sale_or_waits_with_it` | The first 15 refunds must go in with `AUTOINCREMENT`, and wait with their updates without it | The same |
| `a_purge_that_waits_is_not_kept_in_memory` | It reads its peak through a function that another test shares | No check differs |
| The database drill's expected lists | In PostgreSQL each updated row is a suspect, and not only the last ones. SQLite's are as before | Its keys have no sequence. The lists are still compared exactly, and no fault or workload differs |
| The four tests of Q302, and `…_gave_the_same_name` | They must pass. The last also runs on PostgreSQL | They were expected to fail |
