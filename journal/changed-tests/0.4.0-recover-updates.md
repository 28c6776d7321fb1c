# Tests that changed with Q302 and the rest of Q26

An independent tester checked the changes that came with Q302, and found each old test outdated or wrong, and its replacement as strict.
It noted two losses: the drill no longer applied the update of a PostgreSQL booking beside a conflict, and the refund test demanded that correct refunds wait.

| Test | Change | Why |
|---|---|---|
| `a_void_goes_in_if_all_else_does_and_…` | The update that both sides made is gone | It demanded a delete beside `same_on_winner`, which is Q302. `a_sale_that_the_loser_added_to_a_total_…` demands the opposite |
| `a_purge_that_waits_is_not_kept_in_memory` | It reads its peak through a function that another test shares | No check differs |
| The four tests of Q302, and `…_gave_the_same_name` | They must pass. The last also runs on PostgreSQL | They were expected to fail. Three are again, since Q319 |

## Restored with Q313

These had changed too, and are again as they were before Q302, which undoes both losses:

- the database drill's expected lists;
- `a_refund_goes_in_with_the_update_of_its_sale_or_waits_with_it`;
- `a_payment_is_not_booked_on_a_sale_that_took_its_sales_rowid`;
- `postgres_lists_what_the_loser_did_and_applies_it_once` and `postgres_sql_neither_applies_twice_nor_…`;
- `an_r_tree_follows_the_rows_that_its_triggers_put_there` and `an_index_that_the_application_fills_…`.

## Changed with Q313

A review accepted these as open bugs, but found them less strict: an expected failure stops at its first case, and the number key has lost PostgreSQL. Both came with Q302, and show the part of that fix that [was undone](../bugs/Q313-sold-seats-stay-free.md).

| Test | Change |
|---|---|
| `a_payment_is_not_booked_on_a_sale_that_took_any_key_of_an_old_one` | It is one test for each key, with the same checks. That for a number is expected to fail, and runs on SQLite only |
| `an_exported_sale_is_not_overwritten_whatever_its_key` | It takes each key in turn, and is expected to fail |

## Changed with Q319

A review found the same of these. [The rule for updates was undone](../recover-updates.md), so these show what is open again. Their later cases do not run until the first passes.

| Test | Change |
|---|---|
| `an_exported_sale_is_not_overwritten_after_…`, `…_by_the_next_days_sale_of_its_seat`, `…_gave_the_same_name` | Expected to fail, as before Q302 |
| `…_took_the_text_key_of_an_old_one`, `…_took_both_key_columns_of_an_old_one`, `…_by_numbers_that_were_set_back_…`, `one_equal_row_does_not_vouch_…`, `one_equal_line_does_not_vouch_…`, `a_counter_goes_in_though_more_than_its_count_has_changed` | Expected to fail. They came with the rule |
| `the_next_days_sales_do_not_pass_for_counters`, `a_total_does_not_pass_for_a_counter_…`, `a_sequence_has_gone_back_only_if_…` | The same, and their check has gained a message |
| `sold_seats_go_in_with_their_sales` | Two of its nine histories are now the expected failure `the_last_seats_…_though_their_key_is_one_number` |
| `a_counter_goes_in_though_it_began_again_…` | Its tills have names. With numbers, in either kind of column, it is now the expected failure `a_counter_that_began_again_goes_in_though_its_key_is_one_number` |
| `an_update_goes_in_beside_a_log_if_…` | Its filled null is now the expected failure `an_update_that_only_fills_a_null_goes_in_beside_a_log` |
