# Which simulated incidents pass by luck

Most incidents have one seed. One of them passed only by that, and hid a false loss ([W7](bugs/W07-two-false-losses.md)). `TWINVOL_SIM_SHIFT=N` draws other latencies for every incident. At 3afafbee, 621 were run with the shifts 1 to 20, and the seven slowest (`every_step.rs`, and the 10,000 flaps) with 1 to 10. Seventeen failed at least once. None lost a write or read wrong data.

| Incident | Failed, of 20 | What it was |
|---|---|---|
| `a_sale_that_the_peer_has_only_heard_of` | 6 | A false loss. Fixed, and it runs 40 seeds now |
| `the_reading_starts_afresh_if_the_peer_has_found_a_hole`, `the_peers_reading_outlasts_a_lost_link` | 3 and 1 | A hole was not asked for. Fixed ([N200](bugs/N200-a-hole-waits-out-its-pause.md)) |
| `of_two_full_disks_one_keeps_the_whole_copy` | 4 | [N210](bugs/N210-a-full-disk-refuses-sales-for-a-second.md) |
| `a_replica_is_given_up_before_a_sale_fails` | 3 | ENOSPC after 85 to 99 sales, with 100 blocks freed. It is N210 too: in a run that was traced, the checkpoints were refused beside 24 free slots |
| `a_link_that_is_both_distant_and_modest_is_not_narrow` | 2 | A sound link of 500 kB/s was left, which belongs with [H3](bugs/H03-a-slow-peer-holds-sales.md). It is an expected failure |
| `over_4_mib_a_second_of_the_peers_writes_do_not_excuse_a_narrow_way_out`, `a_narrow_link_is_left_wherever_its_delay_falls` | 2 and 1 | A narrow link is not found to be so, as H3 admits |
| `a_peer_whose_disk_is_only_slow_is_not` | 1 | Its disk drew over 6.4 s, and was rightly left. The next write then got a needless EIO. Open, as [N201](bugs/N201-a-stalled-disk-fails-a-newer-write.md) |

In the others only the setup missed its moment. They were left as they are, so a change of timing can turn them red.

| Incident | Failed, of 20 | How |
|---|---|---|
| The four that use `beside_a_replica_that_is_slow_to_read` | 11 | 999 writes do not fill the disk. Once more, the store was not at rest when a bit was to flip |
| `a_write_that_a_cut_interrupts_takes_effect_once` | 11 | The follower's link timeout ends just before the link is healed, so it makes its write again alone, and the pair diverges |
| `a_first_lone_write_waits_for_a_meeting_that_is_slow_but_moving` | 3 | The meeting with a disk of 400 ms takes longer than the node waits |
| `a_disk_that_had_filled_up_meanwhile_is_no_longer_full_once_the_copies_are_released` | 2 | 28 writes do not stop the mirroring |
| `a_lone_write_with_its_mark_and_its_new_generation` | 1 | One operation drew ten times its latency: 5.2 ms, where 5 are allowed |
| `a_fetched_life_that_went_far_beyond`, `in_one_life_a_write_that_has_only_been_fetched` | 1 each | The write that was to find the disk broken reached it, so both sides wrote |

## Two more

A few more bytes in a greeting or a pulse made these fail, so each was run with twelve seeds. Neither test was changed. Those fields are now sent only where they are of use.

- `the_peers_writes_excuse_no_narrow_way_out_with_a_dozen_writes_in_flight` stays beside its link with 2 of them, and with 6 if each pulse is six bytes longer. That was not traced.
- With the short patience, the last case of `a_distant_link_or_a_busy_machine_or_a_slow_disk_is_not_taken` splits with 3. Most of that was [T186](bugs/T186-a-writer-leaves-behind-its-own-ballast.md).
