# Changed tests of 0.4.0: deletes that wait, receipts, and three mends

[Checked by somebody who did not write it](0.4.0-fourth-check.md).

## [Deletes wait beside any conflict](../recover-deletes.md)

These demanded that a delete went in beside a conflict or a gap, which is the rule that lost sales. Each list is still exact.

| Test | Change |
|---|---|
| `lists_and_applies_once` | Two deletes wait. Its void, and the later payment that must fail the SQL, are now in `a_void_goes_in_if_all_else_does` |
| The tests of full-text indexes and R-trees | The sale in conflict is no longer in every history. Two tests run both with it and without, so a delete still reaches each kind of index |
| `SEATS` | A third row stays unchanged, so that the swap still gets SQL |
| `what_sqlite_refuses_is_a_conflict` | Its deletes wait. A second list, without the refused rows, has the old verdicts for them |
| `a_row_stays_unless_it_arrives`, `a_row_that_got_another_key`, `a_gap_does_not_double_a_sale` | A row that moved beside a conflict or a gap now stays where it was, and is still there just once |
| `the_list_has_the_losers_206_changes` | The void is a conflict |
| The database drill's model, and its PostgreSQL oddities | Every delete waits, since the other database's files have changed. So do the updates of a table's last rows, and what refers to them. **The drill no longer applies a delete** |
| Four expected failures of Q26, Q220, Q271 and Q272 | They pass. Those of Q26 and Q220 now cover PostgreSQL too |

## Others

| Test | Change |
|---|---|
| `a_plan_that_is_given_up_with_all_of_its_data`, `a_copy_that_is_given_up_with_all_of_its_data` | They take away [the receipt](../bugs/Q234-a-missing-record-that-nothing-names.md) with the record, as a sender leaves it that is killed. Their checks are the same |
| `each_damaged_or_missing_object_is_found` | It no longer excuses the newest record. It passes over receipts, as it does over plans, since no restore needs them |
| `a_missing_record_that_nothing_names` | It passes, and also demands that no prune deletes the data |
| `a_guest_whose_daemon_stays_away_is_killed`; the simulator's runner | More cases, for [a crash without an address](../bugs/Q71-a-guest-runs-on-beside-its-successor.md) |

## The mends that [the third check](0.4.0-third-check.md) asked for

| Test | Change |
|---|---|
| The judge's `Abort` | A disk that only hangs must get its `last_disk_timeout` too, and the slack is 0.4 s in place of 2 s |
| `a_copy_holds_no_sale_if_both_nodes_stayed_up` | New. Marking every copy fails it. No test yet releases such a copy with `--in-flight` |
| `a_power_loss_within_a_late_save_in_a_burst_passes_for_a_restore` | New. It has the old steps, and demands the alarm |
| `a_volume_is_emptied_only_if_the_other_then_fits` | It prints the log's size. Its bound is unchanged, since the lower one fails now and then |
