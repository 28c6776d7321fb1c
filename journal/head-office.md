# Backups at head office

[The manual](../docs/head-office.md) says how to use them, and `crates/backup/src/format.rs` has the format.

## The problem

A fire takes both rooms. `export` left the schedule, the transport, the choice of node, retention and the alarm to a script.
A pipe carried every zero, a transfer could not resume, and after a restore the whole volume crossed the WAN again.

Most of the earlier bugs in backups had one of two causes: a backup *replaced* another, or a chain was trusted by its files' names.
So here nothing is ever replaced, and each backup carries a digest of the whole volume.

## The format

These options were weighed on paper, and only the chosen one was built.

| Option | Verdict |
|---|---|
| `export`'s qcow2 chain, as objects | QEMU reads it. But one file cannot resume with only create rights, and folding a day into the base rewrites the base |
| Chunks named by their hash, and a whole index for each backup | Pruning is only deletion. But a write of 4 KiB sends a whole chunk, and a full 4 TiB has an index of hundreds of MB |
| Each record lists all the packs under it | The list grows for ever, and a new record would name packs that a prune is merging |
| **Layers of packs, and a backup names its base only by name** | Chosen. A prune gives a backup a new layer and keeps its name, so a depot needs to know nothing of it |

A pack is lines of text and blocks under zstd, so that `read` and `dd` restore it. That is why the qcow2 writer is not reused.
The daemon's export and import, and the snapshots, are.

- **The digest** is the total of a keyed hash of each block. The depot reads the changed blocks of the old snapshot too, and
  subtracts them, so it never reads the rest. One pass over all layers gives every backup's digest. It finds a layer on the wrong base,
  and a wrong merge. It is no signature. Nor would it find a change that the node's map fails to list.
- **Each pack has its blocks' hashes beside it,** 0.4% of the data. The first plan was to take a snapshot after a restore, and count from that. But a
  sale may come between the two, a full disk gives snapshots up, and a side of a long cut may lose its base to a prune. Comparing with those hashes covers all three.
- **A resumed backup keeps no state.** The same snapshot gives the same packs, so the sender lists the folder and skips what is there, on either node.
  It does read the snapshot again from its start. Six packs of 8 MiB are under way, so a link that resets its connections more often than that takes makes no progress.

## Order

A plan has the volume's tip from just after its snapshot, which is an upper bound. The next backup *follows* it only if the volume
had all of that before its own snapshot. So the core gained one question that only looks, and snapshots still have no tip. What cannot be proved is kept as another side.

A backup that nothing follows is never pruned. A connected pair that lists that backup's snapshot, and lacks its writes, has decided against it. The next record
says so, and `restore` then has one newest again. Dates are used only for `--keep`, the schedule and the alarm.

## Who sends

The snapshot's name is the lock between the two nodes, and needs no message of its own. The other node takes over once nothing has arrived for a while.
But six packs share the link and end together, so on a thin one that took a working sender for dead ([U551](bugs/U551-both-nodes-send-without-a-limit.md)).

| Option | Verdict |
|---|---|
| Wait for as long as the packs take at `--limit` | Built first. It needs the operator to know the link |
| Smaller packs, or one at a time | Any size is too large for some link, and a resumed sender reads for hours with nothing to send |
| A heartbeat over the pair's link | A new message, and useless in a cut |
| A heartbeat at the target | A depot deletes nothing, so a first backup of 20 days would leave 350,000 objects to list |
| **A numbered claim at the target, whose time doubles whenever it would run out** | Chosen. A fast link writes none, and any other about a dozen at most. Only one node can create each, so a sender that was replaced finds that out, and stops |

A sender that dies on a thin link is waited for about twice as long as its packs were apart, and the other node may look only after twice that.

## Pruning

The depot writes its plan and then lists the marks. The prune writes its marks and then lists the plans. A test lets a depot begin at each request of a prune.

Keeping the *last* backup of each day, as other tools do, would let a stolen server push out the real one, and dates in the future would push out all.
So the first to arrive stays, and no backup counts as later than its arrival.

Wrong at first:

- A merged record dropped the names of those that were to go. After a kill before the marks, one of them looked like a second side. The test that kills a prune at each request found it.
- A prune deleted the plans of whole backups. A record that then went missing left no trace, and its data was deleted as garbage.
- The depot asked its node before it listed the target. It could then see the other node's new plan without its snapshot, and give it up. Found by reading.
- A depot that listed during a prune could take a chain for broken, and send everything. A fault now counts only if a second listing has it too. Found by reading.

## The client library

`object_store` brings tokio, hyper and reqwest into the daemon's binary, and asks a metadata address for credentials unless it is told not to.
`rusty-s3` only signs, and `ureq` is a blocking client on the rustls that is there already. Neither has any search for credentials. `idna_adapter` is locked at 1.0.0,
which leaves out ICU and 20 other crates, and with them host names that are not ASCII.

In a quick development build, the binary's code grew from 21.9 to 24.7 MB, and an idle node from 25.0 to 25.5 MB.

## Measured

With that build, in memory, on 32 cores with a load of 25 to 45. **These are rough, and none is from a quiet machine or a real disk.**
The data was 1 GiB that compresses by half, and the sales were 500 writes a second.

| | Reads of 1 MiB, 8 at once; zstd 3 | **Reads of 128 KiB, 3 at once; zstd 1** |
|---|---|---|
| To a folder, MiB/s | 284 to 475 | 270 to 425 |
| CPU time of the sender | 11 to 13 s | 5.4 to 6.1 s |
| Stored | 520.8 MiB | 522.1 MiB |
| Sales' p99 over the calm one, to a folder, in alternating runs | 1.4, 1.5, 1.8 | 0.9 to 1.4 |
| The same at a lower load, with a calm p99 of 1.4 to 2 ms | 2.4, 3.3, 4.1 | Not run |
| To MinIO over 400 Mbit/s: share of the link | 0.94 | 0.94 |
| Sales' p99 then | 0.9 | 0.9, 1.4 |

The two changes were made together; the reads can only affect the daemon, and the level only the sender. `export` ran at 540 to 1,260 MiB/s in the same runs.
So 0.7 of a link is met, and 0.7 of a disk that is faster than about 500 MiB/s is not shown.

4 TiB that hold 60 MiB took 0.2 to 0.3 s. `--limit 2MiB` gave 1.9 MiB/s. In `make test-backups`, 100 pairs' first backups of 4 MiB were whole after 12 s, though the server was killed
midway. Each then restored equal.

### On a quiet machine

`testing/backup-speed`, with a release build on 32 cores that ran nothing else. Both nodes shared a virtual disk that read 1,830 to 2,950 MiB/s, and the targets were in memory.
The volume held 2 GiB, and the sales were 500 writes a second. Each figure is the range of three runs. The calm p99 was 2.2, 2.5 and, in one disturbed run, 11.1 ms.

| Reads, and threads that pack | 1 Gbit/s: share | p99, ms | S3 unshaped: MiB/s | p99 | A folder: MiB/s | p99 |
|---|---|---|---|---|---|---|
| **3 of 128 KiB; 6** | 0.94 to 0.95 | 6.1 to 7.1 | 324 to 366 | 7.6 to 8.7 | 362 to 371 | 6.9 to 7.4 |
| 8 of 128 KiB; 6 | | | 552 to 627 | 7.6 to 9.6 | 588 to 720 | 8.7 to 9.9 |
| 8 of 256 KiB; 12 | 0.95 | 7.3 to 8.0 | 625 to 721 | 10.9 to 13.4 | 648 to 801 | 11.5 to 12.8 |
| 8 of 1 MiB; 12 | | | 897 to 1,025 | 18.5 to 20.3 | 1,114 to 1,233 | 10.4 to 20.3 |

4 TiB that hold 60 MiB took 0.42 to 0.53 s. So the link's target and that of holes are met, and **two are missed: the p99 is 2.8 times the calm one, and no variant reaches 0.7 of this disk.**

- Deeper reads buy speed with the sales' latency. So a backup now uses them only while nobody writes, and one write ends that for ten minutes. Without sales, 1.5 GiB to a folder
  went from 493, 536 and 562 MiB/s to 914, 926 and 1,031, in alternating runs of a development build on a busy machine. Beside sales nothing has changed.
- Twelve threads were not taken. They need a limit of six uploads, to keep the bound on what is sent again, and twice the memory.
- With both daemons, the sales and the sender on four cores, the p99 was 10.8 to 12.4 ms, and `nice 10` left it at 9.6 to 12.4. So it is not a wait for a core.
- In memory, a backup at 110 MiB/s took the p99 from 0.8 and 1.2 ms to 2.2 and 1.3, and a snapshot alone did nothing. So the likeliest cause is that each of a sale's writes and syncs meets reads at the disk.
  [A patch](../experiments/backup-yields-to-sales.patch) holds the reads back while a write is under way. No quiet machine was free to measure it, and under constant writes it caps a backup at about 100 MiB/s, so it is not in.
- A third of the sender's CPU time for S3 is the MD5 that a bucket with object locks demands.

`make test-backups`'s script, run again after the claims: 100 first backups were whole after 16 s, through a kill of the server, and each restored equal.
HTTPS to MinIO is tested with an authority of the test's own, trusted and not.

The inventory, the operator's key, a saved plan, `backup.toml` and `backup-key` were each saved in the ways that editors do, 112 in all. None was misread, and the last two now name the line of a mistake.

## Not done

- MinIO of January 2025 was the only server. With the manual's policy it refuses a delete, and a write outside `sent/`. It cannot demand `If-None-Match`, so there only versioning stops an overwrite from destroying anything.
- The unit was verified, and its command run as its user, but not under a running systemd. The guests' scenario `backups` is for that, and has no result yet: its one run was cut off by a time limit of four minutes.
