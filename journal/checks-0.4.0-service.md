# The service of 0.4.0, checked on guests

The checker wrote none of the service. The guests were emulated, four or five pairs on ten cores of a host with a load of up to 155.
The builds were optimised, without LTO. The *first* is b2ea1b1a. The *second* is 9b9e1671 with the fixes of U70 to U72. No later commit was run on guests.
The scenarios were taken from a queue, in another order than `make test-installed` has, and with its limits.

## The scenarios

| Build | Passed |
|---|---|
| First, ext4 | The guide's setup, `bad_input`, `blackout`, `dead_seller`, `failing_unit`, `frozen_seller`, `move`, `repeated_set`, `shutdown`, `upgrade` |
| First, XFS | `bound_elsewhere`, `dead_seller`, `fenced_device`, `growth`, `kept_device`, `killed_runner` |
| Second, ext4 | `bare_mount_point`, `beside_the_last_runner`, `bound_elsewhere`, `btrfs`, `busy_mount`, `crash_loop`, `cut_fibre`, `dropped_probes`, `evicted_nbd_client`, `failing_in_a_cut`, `failing_unit`, `fence`, `fenced_device`, `flaps`, `fleet`, `frozen_in_a_cut`, `frozen_in_two_cuts`, `frozen_seller`, `growth`, `halt_in_a_start`, `hung_unit`, `kept_device`, `killed_daemon`, `killed_runner`, `labelled_address`, `lost_carrier`, `missing_disk`, `no_other_way_to_start`, `old_outage`, `only_root_sets_it`, `package_update`, `pulled_in_units`, `second_path`, `settings`, `simple_crash_loop`, `stalled_daemon`, `standby_behind`, `stop_after_killed_runner`, `stop_and_start`, `stranger`, `stuck_stopping`, `suspended_in_a_cut`, `systemd_reexec`, `target_members`, `the_peer_sets_nothing`, `two_sellers`, `unreachable` |

All 53 passed, and none failed. `hung_unit` passes by showing its limit.
`failing_unit` and `frozen_seller` had each failed their only earlier run. Each passed twice here, in about a minute. Those failures did not recur, so their cause is not traced; the guests then had fewer cores.
A move took 1.7 to 2.6 s beyond its units, where the target is 2 s. A dead seller cost 42 s on ext4, and 46 s on XFS.

Of the bugs' own scripts, these passed with the second build: 2 of T24, 1 of U1, 2 of U2, 1 of U3, 2 of U4, 4 of U9. The others that need guests were not run to their end.

## Other trials, with the second build

| Trial | Result |
|---|---|
| From the real 0.3.0's package, under sales: the standby, the seller, and a move | The till kept its connection through both upgrades, with a gap of 4.1 s. No sale was missing, and no alarm was left |
| A seller that is frozen for 80 s | It made way after 9 s |
| Debian's NFS server as a unit | It sold and moved, with no alarm. `rpc-statd`, `nfsdcld` and `rpcbind` stayed free. A first try ran out of time while `dpkg` installed NFS beside the till; the second closed the till for that |
| A target that wants `nftables` | `set --dry-run` leaves that out |
| btrfs on Linux 6.1, with an open file as the runner ends | All 26 writes that succeeded were on the other node |
| The kernel's `nbd-client` | A second one is refused on either node. One whose hold is taken gets EIO. It attaches again by the plain name, and by a ticket |
| The same with `hidepid=invisible` | As above, until the hold is taken. Then the plain name and `service start` are refused on that node: [U74](bugs/U74-a-hidden-fence-keeps-the-service-down.md) |

## What was found

- [U70](bugs/U70-proxy-arp-keeps-the-service-down.md), [U71](bugs/U71-a-target-takes-the-network-into-the-service.md) and [U72](bugs/U72-btrfs-takes-writes-after-its-shutdown.md) are fixed, each with a test that failed before.
- U70's fix gives back a corner of U3, which is in the known issues. No test isolates the listener that learns the seller's card while the two are linked.
- [U73](bugs/U73-a-recovery-outweighs-a-quiet-seller.md) is open.
- Both sellers did not stop in any of 16 simulated timings of a network that returns as a start ends. By the code that needs a loss in one direction, which the simulator lacks. Both would then be standbys, and wait for `--takeover`.

## The last run before the release

The guests were emulated, up to eight pairs on 2 to 12 cores of a host with a load of 37 to 132. The builds were plain release builds, and the scenarios ran in another order than `make test-installed` has.

| Build | Passed | Failed |
|---|---|---|
| 829a8b69 | The bugs' scripts T8 and T9 | `sold_in_a_start`, as it must before U400's fix |
| 829a8b69 with U400's fix | `sold_in_a_start`, `move`, `busy_mount`, `bound_elsewhere`, `kept_device`, `bare_mount_point`, `systemd_reexec`. The other 23 scripts that need guests | `beside_the_last_runner`, `crash_loop`, `simple_crash_loop`, `quiet_seller`, and two setups |
| 25ab708d | `hidden_processes`, `beside_the_last_runner`, `stop_and_start`, `blackout`, `shutdown`, `fence`, `labelled_address`, `stranger`, `lost_carrier`, `unreachable`, `second_path`, `encrypted_disk` with a `chown` for `attach`, `optional_unit`, `checked_unit`, `quiet_seller`, `frozen_in_a_cut`, `suspended_in_a_cut`, `frozen_in_two_cuts`, `old_outage`, `two_sellers`, `frozen_seller`, `simple_crash_loop` | `encrypted_disk`, `crash_loop`, `virtual_machine` |
| 143aab1f, ext4 | `encrypted_disk`, `upgrade`, `killed_daemon`, `stalled_daemon`, `fleet`, `backups`, `missing_disk`, `settings`, `move`, `busy_mount`, `sold_in_a_start`, `beside_the_last_runner`, `hidden_processes`, `evicted_nbd_client`, `fenced_device`, `killed_runner`, `stop_after_killed_runner`, `failing_unit`, `dead_seller`, `growth`, `quiet_seller`, `failing_in_a_cut`, `cut_fibre`, `dropped_probes`, `flaps`, `standby_behind`, `hung_unit`, `crash_loop`, `simple_crash_loop`, `blackout`, `halt_in_a_start`, `no_other_way_to_start`, `only_root_sets_it`, `the_peer_sets_nothing`, `package_update`, `btrfs`, `repeated_set`, `stuck_stopping`, `pulled_in_units`, `target_members`, `virtual_machine`, `frozen_in_a_cut` | `suspended_in_a_cut`, and a second run of `stuck_stopping` |
| 143aab1f, XFS | `bound_elsewhere`, `fenced_device`, `killed_runner`, `dead_seller`, `growth`, and `kept_device` in its second run | `kept_device` |

So each of the 61 scenarios has passed on some build, and 42 on the last with ext4. No run found a confirmed sale missing, but a run that fails ends before it looks.

| Failure | What the logs show |
|---|---|
| `suspended_in_a_cut` | [U541](bugs/U541-a-sleepers-writes-outweigh-the-first-sales.md), which is open |
| `encrypted_disk` | [U540](bugs/U540-a-stopped-node-cannot-take-a-new-disk.md), which is fixed |
| `stuck_stopping` | The service moved, as it does at a third failure, and the two scenarios before had each caused one. It now begins with `service start`, as others do. That change has not been run |
| `beside_the_last_runner` | The host ran out of memory, and killed a guest |
| `crash_loop` twice, `simple_crash_loop`, `quiet_seller`, `kept_device` | A wait ran out while units were starting. The guests waited for a core for up to twice as long as they ran |
| `virtual_machine` | The link dropped during its last command |
| Two setups | `service set` took the other node's address for a stranger's. In the one that was traced the link was down just then. The message now says to wait |

T26's script `second-restart`, which needs no guests, says BUG. It asks for the rule for two sellers that [was replaced](two-sellers.md).

## After the rest of Q70

Two emulated pairs ran, on ext4, on a host of 32 cores with a load of up to 100. The scenarios came from a queue, with their own limits. No run found a confirmed sale missing.

| Build | Passed |
|---|---|
| ff637c7d, the dev profile | `dead_system_disk`, `frozen_in_two_cuts`, `busy_mount`, `move` |
| The same with the overheard sales and the limits on systemd | `hung_systemd`, `slow_dependent`, `tills_over_udp`, `seller_that_was_down`, `frozen_in_a_cut`, `dropped_probes`. The scripts of Q70 to Q76 |
| A release build without those | `no_other_way_to_start`, `only_root_sets_it`, `package_update`, `systemd_reexec`, `killed_runner`, `fenced_device`, `failing_unit`, `suspended_in_a_cut`, `dead_seller`, `virtual_machine`, `growth`, `settings`, `missing_disk`, `upgrade`, `backups`, `evicted_nbd_client`, `hidden_processes`, `stop_and_start`, `two_sellers`, `bare_mount_point`, `target_members`, `fleet`, `shutdown`, `unreachable`, `frozen_seller` |

`virtual_machine` and `hidden_processes` each failed once by a fault of their own, and passed [once mended](changed-tests/0.4.0-service-rest.md). The other scenarios were not run.
The overheard sales and the rule for a node that was down were later [undone](two-sellers.md#tills-that-the-daemon-cannot-see), and their two scenarios went with them. No guest has run since.
Beside a systemd that hung, the standby sold after 120 s, and the till had no sale for 29 s of those.
