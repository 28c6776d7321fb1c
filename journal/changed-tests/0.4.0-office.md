# Changed tests of 0.4.0: holes that are written over, and lost records

A review found these outdated, and as strict or stricter. Neither now writes over a hole whose block the peer still has.

| Test | Change | Why |
|---|---|---|
| `the_archive_remembers_an_open_case_that_no_log_has` | The peer mends the hole, where a client wrote over it. It demands the same case and the same empty logs, and also every sale | A hole that is written over is now logged ([Q395](../bugs/Q395-a-sale-that-goes-bad-beside-a-dead-disk-leaves-no-entry.md)) |
| `no_backup_is_chosen_beside_a_lost_one_that_may_have_writes_of_its_own` | It calls the renamed check through a helper. Its cases and demands are the same | [Q392](../bugs/Q392-a-restore-refuses-after-a-full-backup.md) |

## Missing records, short rules and ledgers

An independent tester read these. The first is weaker than before, so the old test is back beside it, as `..._at_once`. The others are as strict, or stricter.

| Test | Change | Why |
|---|---|---|
| `a_missing_record_without_a_receipt_fails_a_check`, an expected failure | It is now `..._after_an_hour`, which is weaker: it demands a failure at 3,600 s, and none before. It also tries a copy | A sender that is about to write its record leaves the same ([Q376](../bugs/Q376-a-prune-deletes-a-backup-without-a-receipt.md)) |
| `a_restore_is_told_of_a_backup_that_has_its_data_and_no_record_or_receipt` | It is merged into `a_restore_does_not_pass_over_a_missing_record_without_a_receipt`, which now passes. That demands a refusal with the name, and none beside a plan without data | The warning is now a refusal ([Q396](../bugs/Q396-a-restore-is-silent-about-a-record-without-a-receipt.md)) |
| `a_forged_record_removes_no_backup_at_once_under_short_rules` | It passes, and demands more. A new expected failure has the bare number | Q410 |
| `a_saved_plan_does_not_release_a_copy_whose_evidence_has_since_proved_incomplete` | Its steps are helpers now. Its demands are the same | Q413's test shares them |
