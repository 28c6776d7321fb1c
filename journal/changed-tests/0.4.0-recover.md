# Tests that changed with `recover`

See [recovering sales](../recover.md). The runbook's steps 3 and 4 were queries, and are now `twinvol recover` and applying its SQL.

| Test | Change | Why |
|---|---|---|
| `runbook::an_auditor_finds_the_missing_sales_*` | They read the same tickets from `changes.json`. The winner must end with 180 sales, in place of 170 and 160. The hash in the audit log is that of `case.json`. Steps 1 to 5 may take five commands, where steps 1 to 4 could take six | They follow the runbook to the letter, and it now puts the sales back |
| `runbook::equal_rows_that_the_winner_lacks_are_each_listed` | Removed | It ran the runbook's query, which is gone. `a_changed_schema_or_a_table_without_a_key` expects the same rows 5, 7 and 7 from `recover` |
| The database drill's clerks | A till is closed under a lock | A sale could begin just after the drill had seen the clerks at rest. No scenario's faults or checks differ |

## Checked by somebody who did not write it

As strict. The same tickets are compared exactly, each must be an insert, and the winner's rows are checked after the SQL too. The rows 5, 7 and 7 are in the successor. The clerks' lock changes no check.
