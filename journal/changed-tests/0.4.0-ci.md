# 0.4.0: the tests' own machinery

## The scripts of `testing/open-bugs`

They had a rig, a disk, a load and a checker of their own. No script used the last two. Each is now an incident, with the same sizes, rates, waits and number of tries.

| Script | Incident | What differs |
|---|---|---|
| `short-pause-lets-an-old-write-land-on-a-newer-one` (T3) | `overtaken::a_write_that_sat_through_a_short_pause` | It waits until the daemon has stopped, and opens new connections for each try |
| `hung-memo-lets-an-old-write-land` (T3) | `overtaken::a_write_that_a_hung_memo_held_up` | The hung disk is the incidents' own. The data is on a plain directory |
| `a-repeated-piece-undoes-a-write-with-its-checksum` (T105) | `overtaken::a_piece_that_is_made_again` | It demands that a connection was really reset. Each direction has the rate, where both shared it |
| `large-read-through-the-peer` (T72) | `networks::a_large_read_through_the_peer` | It compares every byte, and no sale may fail. Each direction has the rate |
| `two-full-disks-and-a-copy` (T50) | `reserve::two_full_disks_sell_again` | The script passed whether or not sales came back. The incident allows only ENOSPC after the trim, demands sales once the copy is released, and reads all back |
| `a-reconnect-beside-a-half-open-connection-tears` | `networks::a_backup_that_reconnects_beside_its_half_open_connection` | The script was on no list, and never ran |

Four of them fail on release 0.2.0: both of T3, T105 and the half-open connection. That of T72 passes there, and so does its script. That of T50 was not tried there.

A script that broke was run again, up to five times. An incident is not. The two of T3 play a try again if the pair has diverged, four times at most, since both nodes then wrote alone.

The folder also had four stories that nothing played. They are now in `testing/sim/stories`. Three pass, and the fourth shows a known failure.

## `service::a_busy_node_asks_the_kernel_for_no_new_memory`

It allowed no page fault. But a touch of a page that the kernel is moving counts as one, and takes no memory ([H13](../bugs/H13-memory-pressure.md#a-pool-that-was-too-tight)).
It now allows faults only if the machine has moved at least as many pages meanwhile, and the daemon has not one resident page more. On a machine that moves none, it is the same test.
On one that does, memory that was taken and given back within the write would go unseen.

## Where and how tests run

No workload, limit or seed changed in these.

- Most incidents have their files on a tmpfs, where a sync takes no time. Eleven modules keep the real disk.
- `security::hostile_and_slow_connections` runs alone. Beside 17 other incidents, on a machine with a load of 60, its daemon once stood still for the link timeout.
- `every_step` gives each of its six faults a thread.
- The random schedules name their extras, and keep their seeds.
- The rig took the first `.toml` file in a node's directory for its settings, which on a tmpfs was `mounted.toml`. It now takes `twinvol.toml`.
