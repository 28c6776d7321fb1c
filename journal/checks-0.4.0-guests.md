# The last runs of 0.4.0 on guests

**No scenario failed, and no confirmed sale was missing.** All of them ran on 9401a063, and 41 of 68 on 513dde2e, which has the release's code. None was repeated on one build.

The guests were emulated, four or five pairs on a host of 32 cores with a load of 32 to 136. The builds were not laid out by a profile.
The scenarios came from a queue, in another order than `make test-installed` has, and with their own limits. Each pair began with the guide's setup and `bad_input`.

| Build | Passed |
|---|---|
| 9401a063, release | All 67 that there were, on ext4, and the six for XFS |
| 1f07103c, the dev profile | 33, on ext4: `move`, `busy_mount`, `bound_elsewhere`, `kept_device`, `bare_mount_point`, `systemd_reexec`, `crash_loop`, `hung_unit`, `leftover_job`, `dead_system_disk`, `hung_systemd`, `slow_dependent`, `virtual_machine`, `backups`, `killed_daemon`, `upgrade`, `fenced_device`, `evicted_nbd_client`, `hidden_processes`, `dead_seller`, `frozen_seller`, `frozen_in_a_cut`, `suspended_in_a_cut`, `beside_the_last_runner`, `sold_in_a_start`, `frozen_in_two_cuts`, `quiet_seller`, `replugged_seller`, `stranded_seller`, `old_outage`, `unreachable`, `lost_carrier`, `two_sellers` |
| 513dde2e, release | 41, on ext4: `virtual_machine`, `target_members`, `pulled_in_units`, `stuck_stopping`, `repeated_set`, `package_update`, `btrfs`, `halt_in_a_start`, `no_other_way_to_start`, `only_root_sets_it`, `the_peer_sets_nothing`, `settings`, `fleet`, `backups`, `missing_disk`, `encrypted_disk`, `killed_daemon`, `upgrade`, `stalled_daemon`, `fenced_device`, `hidden_processes`, `killed_runner`, `stop_after_killed_runner`, `failing_unit`, `failing_in_a_cut`, `cut_fibre`, `dropped_probes`, `flaps`, `dead_seller`, `standby_behind`, `frozen_in_a_cut`, `suspended_in_a_cut`, `replugged_seller`, `stranded_seller`, `second_path`, `stranger`, `labelled_address`, `fence`, `shutdown`, `blackout`, `two_sellers` |

These ran only on 9401a063, for lack of time: `simple_crash_loop`, `optional_unit`, `checked_unit`, `moves_in_a_hang`, `stop_and_start`, `growth`, and those on XFS.

`hung_unit` passes by showing its limit. `stranded_seller` is new, and passes by showing [Q431](bugs/Q431-a-seller-stops-for-one-without-a-cable.md), which is open.

1f07103c had fixes for Q431 and [Q432](bugs/Q432-an-idle-virtual-machine-is-restarted.md), which were then undone. There `stranded_seller` had an earlier form, which demanded sales, and an idle guest under real QEMU outlasted a restart of its daemon.
So these runs did not find the bugs that those fixes had caused.

## The bugs' own scripts

All 34 that need guests passed on 9401a063: nine of Q70 to Q77, and 25 of T8, T9, T24 to T26, T28 to T34, U1 to U4 and U9.
Q77's first try could not set up, since it had not been given the NFS packages. It ran once with them. It has passed by luck before, so one pass shows little.

## Times

These are from 9401a063. The scenarios print them, and do not judge them.

| | Target | Measured |
|---|---|---|
| A move, beyond the units' own 20 s | 2 s | 2.4 to 3.2 s |
| No sale at a crash, restart or upgrade of the daemon | 3 s | 2.7 to 3.9 s |
| No sale after the seller's death | | 43 and 53 s |
| No sale after the database hangs, with `--check` | | 98 s |

Every move missed its target, and so did five of seven restarts. Early in that run the guests waited for a core about as long as they ran. No quiet host has confirmed that this is the cause.
