# Expected failures of `recover` that were split

An independent tester found each as strict as before, and saw each case fail on its intended assertion.

Each of these ran several cases, and so stopped at the first. Each case is now a test of its own, with the same history, checks and expected message.

| Test | Cases |
|---|---|
| `…_gave_the_same_name`, `…_took_the_text_key_of_an_old_one`, `…_took_both_key_columns_of_an_old_one`, `…_set_back_and_went_further` | SQLite and PostgreSQL |
| `an_exported_sale_is_not_overwritten_whatever_its_key` | Three keys in each database |
| `a_counter_that_began_again_goes_in_though_its_key_is_one_number` | Two types of key |
