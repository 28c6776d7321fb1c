# Tests that changed with the fixes to the memo and the store

Not yet checked independently.

| Test | Why | What replaces it |
|---|---|---|
| `a_power_loss_within_a_save_of_the_memo_is_no_restore` | It killed the node in a burst, and gave the memo a time of a second later, in another boot. A restore leaves just those files ([Q3](../bugs/Q3-a-stamp-that-may-be-behind.md)). A running node makes its stamp exact in that second | The same checks, once the stamp is exact. The stall in a burst is still in `a_memos_disk_that_stalls_or_fails_in_a_burst`, which is unchanged |
