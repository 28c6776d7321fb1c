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
