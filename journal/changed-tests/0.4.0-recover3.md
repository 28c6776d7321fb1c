# Tests that changed with Q270 to Q276

[Checked by somebody who did not write it](0.4.0-third-check.md#from-b3401074-to-334c9366).

| Test | Change | Why |
|---|---|---|
| `an_unlogged_table_holds_back_only_the_rows_that_it_could_take` | It is now `an_unlogged_table_holds_back_every_delete_and_the_rows_that_stand_for_them`. On the same data, the delete and the insert in `tickets` must be `maybe_moved` too | It required the rule that lost sales in [Q274](../bugs/Q274-an-unlogged-outbox.md). The whole list is still compared exactly |
