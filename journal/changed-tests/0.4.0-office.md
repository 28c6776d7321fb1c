# Changed tests of 0.4.0: holes that are written over, and lost records

A review found these outdated, and as strict or stricter. Neither now writes over a hole whose block the peer still has.

| Test | Change | Why |
|---|---|---|
| `the_archive_remembers_an_open_case_that_no_log_has` | The peer mends the hole, where a client wrote over it. It demands the same case and the same empty logs, and also every sale | A hole that is written over is now logged ([Q395](../bugs/Q395-a-sale-that-goes-bad-beside-a-dead-disk-leaves-no-entry.md)) |
| `no_backup_is_chosen_beside_a_lost_one_that_may_have_writes_of_its_own` | It calls the renamed check through a helper. Its cases and demands are the same | [Q392](../bugs/Q392-a-restore-refuses-after-a-full-backup.md) |
