# Leads

None of these has been repeated with a control.

Seen once, in an independent test of the clients:

- Beside a snapshot, a `NO_HOLE` zeroing of 128 MiB got ENOSPC where plain writes succeed (O73).
- A round trip of 600 ms split a sound pair.

From reading the operator's tools:

- On a stopped node, `invite` guesses the peer's name. Its token has the size from before `grow`. Tried: a node that joined so, under another name, got the whole grown volume.
- The fleet says `separated`, and not `diverging`, if the only writer in a cut is on an accepted old disk. That repeats, and fits the manual's table.
- An import reads the volume's size once, before its prompt. Tried: after a `grow` and a sale in the new part during an import, both nodes had the new size, and the copy had the sale.

From reading the core:

- `Needs::to_keep` and `repairs.rs` identify a block by its 32-bit checksum alone. Both do so only for a block that cannot be read, where G47 allows one error in four billion. A wider checksum needs a new format.
- `hold/layout.rs` takes an unreadable block 0 for no file system, and knows neither md RAID nor bcachefs.

## From the tests of the later fixes

- Fences go by the process id, so a forked worker may get back in.
- Five random walks read old values again, perhaps after a disk was swapped in a divergence. Their logs are gone, and it was not reproduced:
  not in 400 swaps in the simulator (`no_old_value_is_read_after_a_disk_was_swapped`), nor in 102 on real daemons.
  The likely cause is the walks' own model. The new disk gets the *other* node's volume, and its own node's sales are then only in a copy, or in a reported loss (G11).
- From 512 copies of writes in flight on, a switch makes an ordinary copy in place of one. The oracle calls that needless.
- In one run on a full XFS that never became level, `empty` was refused too.
- `nbdfuse` once ended on its own assertion, `in_flight >= 1`, which could fail a test.
- `empty` sometimes says that the volume would not fit, 15 s after the peer has freed enough.
- Without birth times, a `chown` and then a return to 0.2.0 give a false `WRITES_MAY_BE_LOST`.
- One full disk stayed `DISK_FULL` although the replica would have fitted. `most_to_fetch` is too high where up to 4,096 changed blocks were trimmed beside a snapshot, but that is at most 16 MiB.
- One `resolve --merge` hung for 17 s and lost the link, on a very busy machine.
- Beside 0.2.0, one move of the service stopped sales for 82 s, on a very busy machine.
- At a round trip of 200 ms, `verify` took 52 s for a nearly empty GiB.

Seen while following the guide on two emulated guests of a crowded host, with caa3477a:

- Twice, a standby whose data disk was unmounted with `--lazy` did not let go of it, in 120 s and in 25 s. It held 119 MiB, with two copies and a snapshot.
  In the second run it logged a pause of its own process two or three seconds after each meeting, and so kept separating. Both nodes first read all their data
  (`session/giving_up.rs`), so a turn of that reading may outlast the link's timeout there. With a nearly empty volume it let go within 8 s, and so it did on the host
  itself with small copies. Mounting the disk again ended it.
- `recover` of PostgreSQL had not ended after 300 s when the winner had a table of 200,000 rows, and took 87 s without that table.

## Repeated with a control: the operator's tools

| Lead | Outcome | Test |
|---|---|---|
| A stopped standby whose whole machine has gone back exports old data | Real, and fixed: the peer names the writes that it has. See [T55](bugs/T55-the-nightly-job-stays-on-a-stopped-standby.md) | `a_stopped_standby_whose_machine_has_gone_back_gives_no_backup` |
| A snapshot named like a node means one thing to `mount`, and another to `release` | Real, and fixed. `mount` took the node, so one could read a copy and then release the snapshot. It now looks a name up as `release` does, and refuses one that could mean both. To refuse in `release` would stop a job whose snapshots are `a` and `b` | `a_name_means_the_same_to_mount_as_to_release` |
| `import` takes a short device with no known layout | Real, and fixed. It needs `--size`, as the guide already said | `a_short_device_that_shows_no_length_needs_one` |
| `--size` skips the check of the length | The stated length is checked, but it overrules a file system that says more. That stays: the option is documented as "whatever it looks like", and is the only way past an old signature. The question before the import now says so, with both lengths | The same |
| A salvage around a ruined frame of a merge lacks the peer's merged blocks, and does not count them | Real, for two of the log's frames, and **not mended.** Only the ruined frame says which blocks were taken, or that it was a merge and no plain `resolve`, whose loser's blocks must stay out. The other node has them, since they are its own writes. The salvage's warning now says so | `a_salvage_around_a_ruined_merge` |

## After the work on the resync

Independent testers had these from reading alone.

- A backup's receipt whose write fails is never written later, and the `prune` of 829a8b69 deletes every receipt.
- A daemon that does not own the store's files does not wait for `e4defrag`.
- At the reserve itself, a fetch waits for any dropped version, so backups that keep ending could put off the giving up of a snapshot. The cut's base may go while the sweep is still freeing room.
- A late write could slip through if the peer's disk stalls before it hears of a shorter patience.
- In the simulator, `a_distant_link_is_left_only_if_it_holds_sales_back` fails with the short patience and `TWINVOL_SIM_SHIFT` at 1, 3 or 8. Two packets in a row are then delayed. It was seen, and not judged.

## After the work at the limits

From independent testers. None has been traced.

- When a follower's deep TCP queues went silent, the leader's writes waited 3.0 s in 2 of 19 runs, against 1.5 s. Before [Q93](bugs/Q93-deep-tcp-queues-get-eio.md)'s fix it was 0 of 14.
- Under a CPU quota, two of 25 rounds gave EIO to throttled writers, and one stayed apart.
- After a kill under overload, a start took 5 to 14 s on disks of 2 ms (829a8b69: 20 s). A 2 GiB volume's log then reached 22 GiB (829a8b69: 9).
- On disks just over twice the volume, a base went and the fetch still did not fit. On slightly larger ones, the pair met up to 141 times in one fetch, or stayed full in 2 of 18 runs.
- One write of 2.4 MB waited 19 s beside a nearly full disk.
- With data and memo on one frozen disk, a write was unanswered after 12 s.
- By reading, `holes_handed_over` may carry an inexact count into a meeting with less room.
- Beside 829a8b69's daemon, one writer left 14 backups pinned.
- Most incidents run with a patience of 30 ms. One that kills the only writer, and expects its peer not to say that it was down, [fails in a hiccup](changed-tests/0.4.0-killed-in-a-hiccup.md).
- In the simulator, `replay 6000000401528 --lasting --with trims,impatience,snapshots`, refuses an allocation on a disk with no room, which may be the oracle's gap.
- A roll call skips writes that wait for the clients' pool. By reading, such a write on a node without a disk could land on a newer one.

## From the last testers of 0.4.0

Each was seen once or twice, or comes from reading. None has been traced.

- A starting node exported a snapshot that its peer had released and taken again under the same name, with exit 0.
- By reading, a snapshot that is taken during a `grow` may briefly have two sizes.
- `prune --drop` of the last backup before a restore by 829a8b69 also removed its forerunner, with four sales. That run passed after [Q412](bugs/Q412-a-drop-unpins-the-backup-before-it.md)'s fix.
- A rebuilt pair that promotes before its first backup needed `--adopt` while diverged or cut. After a resolve and a cut, both nodes once refused to back up.
- By reading, `check` downloads a whole unfinished backup of over about 128 GiB, to see whether it has its layer.
- In one of 160 random SQLite schemas, a sale's update went in while its reassigned parent waited.
- With 24 more tables of the same shape, `recover` of 300,000 sales took 1,986 MiB of scratch room, which is above the manual's estimate. Without them it took 160. That was measured before Q460's rule was undone, and an earlier build took 1,362.
- A slow upload that leaves a full slow pool may be stuck in the writers' pool.
- A guest's bridge keeps its carrier, which would hide a missing cable from the service.
- A sparse copy of a store on an ext4 with no free block refused to start. With 1 MiB free it started.
- A merge's copy once had no base, with no restore. Beside 0.3.0, the two nodes' lists of bases differed in six rounds.
- At a load of 110, bursts from idle TCP clients still held writes for 0.8 s.
