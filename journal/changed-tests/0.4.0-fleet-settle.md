# 0.4.0: `fleet settle` takes a file, and the backups' model lists more

| Test | Before | Now | Why |
|---|---|---|---|
| The fleet's `settle` in `testing/incidents/recover.rs` | A file was refused | It settles | That refusal was the gap. `a_file_settles_a_copy_unless_either_node` shows that a file is held against both nodes' mounts |
| The source in `crates/backup/src/tests.rs` | It listed only the blocks that differ | It also lists every fifth block | A real node lists blocks that were written again as they were. The model had hidden [U550](../bugs/U550-a-backup-that-loses-its-base-starts-again.md) |
