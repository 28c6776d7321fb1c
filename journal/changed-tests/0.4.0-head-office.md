# Changed tests of 0.4.0: backups at head office

All are in `crates/backup/src/tests.rs`. These changes were [checked by somebody who did not write them](0.4.0-third-check.md).

| Test | Change | Why |
|---|---|---|
| All, through the store in memory | A record arrives on its own date, but by day 1000, and prunes run on day 1010. Every object used to arrive on day 1000. The expected backups are the same | A prune now also goes by the arrival, and holds a backup for three days |
| `a_prune_that_is_killed_at_any_request` | It compares the target with an unharmed one by each record's plan, each pack's hash and the other keys, and not byte by byte | A merged layer's folder is random, and the ledger and the editions are numbered by the tries |
| `assert_whole`, `each_damaged_or_missing_object`, `a_layer_on_the_wrong_base` | They take the faults of volumes and of files together, and unexplained data too | `check` now tells them apart |
