# Changed tests of 0.4.0: backups

All are in `testing/incidents`. None of these changes has been checked independently yet.

## `NAME@now` is read from its start

| Test | Change | Why |
|---|---|---|
| `a_backup_that_reconnects_is_not_torn`, `a_snapshots_reader_that_reconnects_gets_no_later_one_of_that_name` | The reader goes on at block 1, where it read block 0 again. That read and the next must fail, where they only had not to show the new data | To begin at offset 0 is now a new backup. **That is weaker for a reader that reads offset 0 twice,** which the manual states |
| `a_restart_fails_each_retry_of_a_programs_backup_and_none_of_the_same_snapshot` | The retries read at 512, and a read at 0 must succeed | The same |
| Those three | They no longer wait for the file `open-backups` | It is gone |
| `a_backup_that_reconnects_to_the_other_node_gets_no_later_moment` | It is no longer expected to fail | K35 is fixed |
| `a_backup_through_nbdkits_partition_filter_gets_no_later_moment` | No longer expected to fail. No read may succeed, where the two only had to agree | T246 is fixed by refusing that filter |
| `a_finished_read_through_nbdkit_fails_no_later_backup` | No longer expected to fail. Its spot read at 1024 must now fail, and the `nbdcopy` after it succeed | T249 is fixed |
| The script `a-reconnect-beside-a-half-open-connection-tears.py` | No longer listed as an open bug | The rule asks nothing of the old connection |

## A stopped node needs its peer's word, or `--cold`

| Test | Change | Why |
|---|---|---|
| `a_stopped_standby_gives_no_backup_while_the_seller_is_down_too`, `a_stopped_standby_gives_no_backup_behind_a_firewall_that_rejects` | No longer expected to fail | T55 is fixed |
| `a_cold_backup_that_puts_access_times_back_or_a_chmod_costs_the_pair_nothing`, `a_sparse_raw_image_can_be_exported_running_stopped_or_crashed`, `a_node_whose_disk_is_outdated_or_may_be_exports_only_as_a_salvage`, `writes_that_were_set_aside_or_given_up_do_not_keep_a_stopped_node_from_exporting`, `a_write_is_on_the_other_disk_when_it_is_acknowledged`, `damage_to_the_last_commit_costs_only_that_block_and_is_reported` | They pass `--cold`, and check the same | The peer is stopped too. `a_stopped_pair_is_exported_on_the_operators_word_and_only_to_a_new_file` covers the refusal |

## Nothing runs beside a daemon of 0.1.0

| Test | Change | Why |
|---|---|---|
| `a_standby_in_a_cut_replaces_no_backup_by_a_snapshot`, which ended in `_or_through_an_old_daemon` | The half with a mock of that daemon is gone, with `support/old_daemon.rs` | `export` refuses that daemon outright. No test covers that refusal |
| `set_beside_a_daemon_that_reloads_only_keys_waits_for_the_next_start` | Removed | That branch of `set` is gone |

## Sales on one disk get a backup (U6)

| Test | Change | Why |
|---|---|---|
| `in_a_cut_a_shared_volume_is_backed_up_by_the_node_that_wrote_last_before_it`, `the_writes_that_a_resync_brings_count_as_the_last_before_the_next_cut` | The other node, which has written too, must give its own version to a new file or a pipe, with a warning. It must still replace nothing, and refuse `NAME@now` | They demanded the refusal that U6 is about |
| `in_a_cut_only_the_holders_backups_go_on_even_if_the_standby_takes_over`, `a_seller_that_has_restarted_in_a_cut_gives_new_files_and_replaces_none` | A pipe must get the volume, where it had to be refused. The first also waits for the replicas before its last refusal | The same. Until then those sales are on one disk |
| `a_reader_does_not_make_a_former_seller_give_backups` | The pair is diverged with whole replicas, and not cut | In a cut, that node's sale is on one disk, and now gets its backup. A reader must still not count as a seller |
