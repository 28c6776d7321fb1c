# Backups at head office

Issue 69, item 1. [The manual](../docs/head-office.md) says how to use them, and `crates/backup/src/format.rs` has the format.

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

The snapshot's name is the lock between the two nodes. It needs no message of its own, and a wrong guess about the other node only sends something twice.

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

## Not done

- MinIO of January 2025 was the only server. With the manual's policy it refuses a delete, and a write outside `sent/`. It cannot demand `If-None-Match`, so there only versioning stops an overwrite from destroying anything.
- The unit was verified, and its command run as its user, but not under a running systemd. The guests' scenario `backups` is for that, and has no result yet: its one run was cut off by a time limit of four minutes.
