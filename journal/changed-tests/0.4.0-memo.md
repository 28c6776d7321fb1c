# Tests that changed with the memo in 0.4.0

| Test | Why | What replaces it |
|---|---|---|
| `a_flipped_bit_in_the_memos_last_save_is_reported` | Each save now has a twin, so one flipped bit costs nothing | It flips that bit in both, and demands the same alarm. `no_ruined_mebibyte_costs_the_last_save` has damage to one |
| `a_save_that_is_torn_at_any_sector_leaves_the_one_before` | A save changes eight sectors, and is whole if either copy is. The first write extends the file | Each pair of torn sectors, one in each copy, leaves the save before. One alone leaves the new one |
| `a_memo_that_keeps_any_unsynced_save_through_a_power_loss_is_no_loss`, expected to fail | It demanded silence, which no bounded record can give (R9) | `..._is_at_most_a_possible_loss`, on the same seeds: no loss, not outdated, it sells and becomes level. It and one new test call `allow_possible_loss`, which no schedule does |
| `a_trailing_memo_holds_up_no_sale_and_finds_a_rollback_once_it_has_caught_up` | It demanded that no write wait, even in a cut or after a lull, which is the behaviour that went | `trailing.rs`: `a_burst_waits_for_no_sync_of_the_memo`, `no_power_loss_hides_a_rollback_once_the_memo_has_caught_up`, and stricter ones for a kill and a cut |
| The oracle, only with `trailing_memo` | It tried no rollback at all with that setting, and no schedule had it | It tries them against the durable memo, or the cached one for a level pair's write. A write that was answered between the last two syncs of the memo and a power loss may pass for one in flight beside a restored peer. Seeds 7103148 and 7300048 failed without that, and are case 3 of the guarantees |
| `a_memo_that_keeps_any_unsynced_save_through_a_power_loss_is_at_most_a_possible_loss` | It demanded that chance keep such a save in one of its 16 seeds, and after the store's new format none did | The same 16 runs with the same checks, and one more in which the disk is made to keep such a save, and the possible loss is demanded |
