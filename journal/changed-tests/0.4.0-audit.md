# Tests that changed with the audit's fixes

[Checked by somebody who did not write it](0.4.0-third-check.md). See [Q4](../bugs/Q4-a-sale-in-flight-is-released-in-bulk.md) and [Q62](../bugs/Q62-an-appended-entry-closes-a-case.md).

| Test | Change | Why |
|---|---|---|
| `rollbacks::with_a_trailing_memo_a_copy_from_a_blackout_is_unsettled_...` | Now `a_copy_from_a_blackout_may_hold_sales_...`, without the setting, and with the new words | The mark needs no setting, and the copy is not `unsettled` |
| `rollbacks::a_copy_of_writes_in_flight_outlasts_its_disk_...` | `--in-flight` must spare the copy too, and `--copy` releases it | It is from a crash |
| `rollbacks::a_rollback_that_passes_for_a_crash_...` | Also demands the mark | Stricter |
| The simulator's `trailing::a_blackout_at_any_step_...` | Demands the mark in all three kinds of run, where it forbade it in two | A node is down in each |
| Three tests of `fleet_audit` that accept a loss | Wait until both logs have the acceptance | One log no longer closes the case |
| The oracle's excuse 6 | It needs a memo that was late, trailing or put back, whichever node acknowledged. Only the release of a marked copy excuses an acknowledged write | Stricter |
| `audit::root_cannot_take_entries_back_...`, an expected failure | Now in `fleet_audit`, and passes. It demands the fault of `fleet audit` with an empty archive, and of `audit` with the peer's `peer_head` | It demanded that of `audit` alone, on a stopped node whose every file was put back. No program can tell that |
| `settings::a_fleet_set_that_fails_leaves_the_file_as_it_was` | Now in `audit`, where a full memo makes it fail | It failed on root's edit of `http`, which `fleet set` no longer takes up ([Q66](../bugs/Q66-fleet-set-applies-hand-edits.md)) |
