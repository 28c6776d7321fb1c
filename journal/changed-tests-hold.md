# Tests with real processes that "who may write" changed

All are in `crates/twinvol/tests/incidents`. None was deleted, and no limit or seed changed. The changes await an independent check.

| Test | Change | Why |
|---|---|---|
| `a_peer_from_another_depot_with_the_same_names_is_refused` | The copied disk must answer `EIO` until `accept`. Then the same blocks are read from both nodes | Copied files serve nothing alone |
| `sales_made_on_a_restored_backup_are_kept` | `accept` comes before the sales. The checks are the same | The same |
| `copied_files_that_lack_only_the_last_sale_are_recognised` | The node must be critical, and `accept` comes before the write. The pair must still diverge | The same |
| `the_survivor_has_a_whole_file_system_and_a_new_peer_can_join` | The volume is set to `shared`. `a_source_that_burns_down_in_mid_resync…` tells the story with the default | It writes through a node that is behind, and on an exclusive volume such a write waits |
| `a_merge_is_suggested_only_while_each_side_keeps_to_its_own_partition` | `hold --unfence` follows the first merge | A partition table makes the volume exclusive, so the suggested merge evicts the test's own client |
| `status_and_health_tell_each_state_and_what_to_do` | A cut in mid-resync is `ERR`, with `WRITES_OUT_OF_REACH`, where it was `WARN` | The node knows of writes that it cannot reach |
| `the_endangered_come_first_and_each_bad_node_fails_alone` | Each row has `shared` in it | The table has a column for the holder |
| Both tests in `pages.rs` | The headings say `holder`. The first resolves with `--disconnect-clients`. `hold_grace` is an hour, so that no heading depends on the time | Their volumes have a partition table, and their writers never disconnect cleanly |

## The new incidents

`failover.rs` has the seven ways in which sales vanished, `access.rs` what makes a volume exclusive, and `hold.rs` how the hold is kept, passed, taken and shown.
Each of the seven was run against the binary of 3511fa8, and went wrong there. After the idle mount's one sale, SQLite found its database malformed.

They found two bugs. A loss counted the survivor's own blocks along with the peer's. And `accept` made a node forget that its files were copies, so that the peer's last
acknowledged sale went into a copy where the pair should have diverged.
