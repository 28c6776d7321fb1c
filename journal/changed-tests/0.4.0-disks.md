# Tests that changed with the fixes to the memo and the store

[Checked by somebody who did not write it](0.4.0-third-check.md).

| Test | Why | What replaces it |
|---|---|---|
| `a_power_loss_within_a_save_of_the_memo_is_no_restore` | It killed the node in a burst, and gave the memo a time of a second later, in another boot. A restore leaves just those files ([Q3](../bugs/Q3-a-stamp-that-may-be-behind.md)). A running node makes its stamp exact in that second | The same checks, once the stamp is exact. The stall in a burst is still in `a_memos_disk_that_stalls_or_fails_in_a_burst`, which is unchanged |
| The simulator's `trailing.rs` | `trailing_memo` is gone ([Q17](../bugs/Q17-a-trailing-memo-hides-a-loss.md)) | `last_sale.rs` has its cases, with the exact memo. The three limits now demand what their exact halves did. `a_burst_waits_for_no_sync` is gone. So are two that demanded a rollback be found 110 or 250 ms later, which is now demanded at once |
| `schedules_keep_every_promise_of_a_trailing_memo`, the oracle's two excuses for that mode, its two planted bugs, `a_memo_that_need_only_be_written`, and the floor's case with one sync | The same | Nothing |
| `a_sale_that_a_trailing_memo_does_not_name`, `a_trailing_memo_finds_a_rollback_by_one_sale` | The same | `a_sale_that_a_hung_memo_does_not_name` has the same steps. `a_node_whose_settings_have_trailing_memo` adds a power loss in a level pair |
| The hello's golden sample | It no longer has the field that offers the mode | The old bytes are still read |
