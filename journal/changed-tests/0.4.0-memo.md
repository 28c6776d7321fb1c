# Tests that changed with the memo in 0.4.0

| Test | Why | What replaces it |
|---|---|---|
| `a_flipped_bit_in_the_memos_last_save_is_reported` | Each save now has a twin, so one flipped bit costs nothing | It flips that bit in both, and demands the same alarm. `no_ruined_mebibyte_costs_the_last_save` has damage to one |
| `a_save_that_is_torn_at_any_sector_leaves_the_one_before` | A save changes eight sectors, and is whole if either copy is. The first write extends the file | Each pair of torn sectors, one in each copy, leaves the save before. One alone leaves the new one |
| `a_memo_that_keeps_any_unsynced_save_through_a_power_loss_is_no_loss`, expected to fail | It demanded silence, which no bounded record can give (R9) | `..._is_at_most_a_possible_loss`, on the same seeds: no loss, not outdated, it sells and becomes level. It and one new test call `allow_possible_loss`, which no schedule does |
