# The incidents that fail at 3511fa8

Each fault that led to [the rebuild](fetch-then-switch.md) has a test with real processes in
`crates/twinvol/tests/incidents`. All but the short pause and the short cut were written from the reports and the design,
before the new core existed. To see them fail, check out 3511fa8, replace its `crates/twinvol/tests` with this
one except for `page_cache.rs`, and run `cargo test -p twinvol --test incidents -- NAME` as root. The table shows the first
assertion that failed, in one run of each.

| Fault | Test | At 3511fa8 |
|---|---|---|
| Abandoned writes, unread in a paused node's socket | `writes_abandoned_in_the_socket…` | The abandoned version replaces the peer's acknowledged one |
| The same, with the client still waiting | `writes_that_wait_in_the_socket…` | The same |
| Either, behind a hung disk | `writes_…_behind_a_hung_disk…` | The same |
| Either, taken before the pause and never sent | `writes_…_half_done…` | The same |
| Abandoned, in a pause or a cut too short to separate the pair | `writes_abandoned_in_a_…_too_short…` (two) | The same |
| Abandoned, and the node wakes without its peer | `abandoned_writes_make_no_divergence…` | All 100 are written alone |
| A diverged side's disk dies | `every_sale_of_a_diverged_side…`, `the_replica_of_a_dead_disk…` | The survivor has no copy |
| A diverged write is on one disk | `no_diverged_write_is_acknowledged…` | It is acknowledged while the peer's disk hangs |
| An original disk replaces its backup | `an_original_disk_that_replaces_its_backup…` (two) | `connected`, and the second sale is overwritten |
| A rollback after both nodes stop | `a_sale_just_before_both_nodes_stop…` | The pair levels by itself, and no copy has the sale |
| One read on a target, then a cut | `one_read_on_the_target…`, `a_target_reads_its_own_writes…` | EIO after 10 s, for blocks that this node acknowledged |
| One unreadable sector | `an_unreadable_sector_on_the_source…` | Still `resyncing` after 60 s, with 15 blocks missing |
| Twenty rotten blocks | `rotten_blocks_on_the_source…` | Still `resyncing` after 60 s, with 20 blocks missing |
| A backup from a split, 20 flaps later | `a_backup_from_a_split…` | The first read is answered from the backup |
| A disk fails, is too full, or hangs | `clients_see_nothing_of_a_disk…` (three) | The client gets EIO, ENOSPC, or no reply in 60 s |
| `resolve` moves data | `with_whole_replicas_resolve_moves_no_data` | With the resync paused, the pair never becomes level |

The tests of `promote`, `accept`, `empty`, `attach` and the new fields of `status` fail there only because
those did not exist. `a_flap_in_mid_resync_resends_only_what_changed_in_it` **passes** at 3511fa8: for one
writer the old design had that property too, so this test guards it and proves nothing new. The
same property of a diverged pair, `a_flap_resends_only_what_changed_in_it_to_each_replica`, is new.

**An unreadable sector** needs a device that fails reads by position. nbdkit's error filter fails
them at random, and device-mapper may be missing from a test machine's kernel. So `ScratchedDisk` is
nbdkit's `eval` plugin, with a few lines of shell for each request, which is fast enough for 200 blocks.
