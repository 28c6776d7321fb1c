# A full disk that refuses reserved space

## The problem

In the drill's seed 1451 a node logged "the disk has failed (the disk is full)", and stayed `failed` after there was room
([promise-check.md](promise-check.md)). The store assumed that a write inside reserved space never lacks room.

**The space was no longer reserved.** The evidence had files of 295 MiB on a file system with 255 MiB in use. The scenario
`copied-backup` restores a node with `cp`, which leaves holes where a file was only reserved, or held zeros. The store takes
all that lies inside its file for reserved. An operator's restore does the same.

- The old program failed 3 of its 12 rounds of `full-disk` with `--only copied-backup,full-disk --seed 1461`, with that
  log line, each time straight after a `copied-backup`.
- With holes dug by `fallocate --dig-holes` on a 512 MiB ext4, it stayed `failed` at the first try. That is now the test
  `a_node_whose_files_have_holes`.
- The log now names the operation. It was a commit's write, in that test and in all six refusals seen in the drill. The
  operation in seed 1451 itself cannot be known.

The first guess, that ext4 needed a block to split an extent, was wrong, or at least is not needed to explain anything.

## Options

| Option | Why, or why not |
|---|---|
| Reserve the whole file again at each start | Not built. It does nothing if the disk is full by then, or on a file system that never overwrites in place |
| Fail as before, and reopen the store once there is room | Not built. It drops the clients' connections, or runs a recovery on the event loop |
| Hold the write, and let the node count as hung | Not built. The peer would wait 5 s, and the clients until there is room |
| **Hold the operation, and refuse service meanwhile** | Chosen |

## The design

- `store/src/io.rs` holds any write or sync of `data/blocks` that finds no room, and tries it again every 250 ms.
- A refused sync may have dropped pages. So writes are kept, by reference, until a good sync covers them, and are all made
  again first. A sync that was running beside the refused one does not count either. EIO stays fatal.
- A refused sync of a checkpoint gives up that update, as a refused append already did. No superblock names it yet.
- Meanwhile the node drops the link, says `failed`, and fails every request with ENOSPC. Reads fail too, because the store
  holds writes that are not durable. Once they are, it looks for its peer as it does after a start.
- A ring that is full because no checkpoint fits is now treated in the same way. It used to hold clients without limit.

**Tried and dropped:** one sync of `data/blocks` at a time. Linux reports a lost page only once, so without direct I/O a sync
could succeed just *before* its neighbour's refusal is seen. But it makes a commit wait behind a superblock on a healthy disk.
It also changed the simulator's timing: `a_restarted_writer_can_read_everything` no longer reached the resync that it waits for.
That race was then closed in the daemon: see the review below.

With that variant, 1 of 200,000 seeds failed (118890), on a schedule with no full disk: after a fork and a forced merge, a node read
its own acknowledged write where the oracle expected the winner's. Whether the oracle or the node is wrong was not established.

## Checks

| Check | Result |
|---|---|
| `whichever_operation_finds_no_room`: each operation of 70 commits refused in turn, with a power loss after every commit | Passes |
| The simulator. In every fourth seed a full disk now refuses 3% to 100% of all writes and syncs, and a refused sync drops pages | 0 of 200,000 seeds failed; 0 of 25,000 with `--restores`; 0 of 46,845 in the search |
| The drill, `--only copied-backup,full-disk`, on 4 pairs | Seeds 1461 and 1462: 100 rounds of `full-disk`, nothing broken |
| Planted by hand: nothing is written again after a refused sync | Caught by the store's test, an incident, and 29 of 8,000 seeds |
| Planted by hand: a sync beside a refused one is believed | Caught by the same two, and 1 of 8,000 seeds |
| Planted by hand: service resumes before the failed writes are durable | Missed by all, so `a_write_that_failed_for_lack_of_room` was added, which catches it |

One pair of seed 1461 ended early, and the run without a tally: the drill could not mount one of its own disks ("invalid superblock
checksum", from ext4). The cause was not looked into. No real file system was made to refuse a sync. The cost of keeping
references to writes was not measured.

## A review, by someone who wrote none of it

| Found | Shown by | Fix |
|---|---|---|
| Without direct I/O, one of two syncs succeeds over a lost page, whether to ENOSPC or EIO | On ext4 over a failing device, one gave EIO and the other success | Each running sync has its own open file, and Linux tells each. No sync waits, so no test for direct I/O is needed |
| Without direct I/O, a restart reads pages that a failed sync dropped. Recovery would vouch for them, and a later power loss leave a gap in the log. The simulator assumes this away, in `forget_dropped` | The same device: the reopened file showed a block that the disk never got | Opening the store drops its clean pages from the cache |
| A snapshot whose sync is refused is made again at once, without end | 332 refused syncs in 3 simulated seconds | After the second refusal it waits a second, as after a refused frame |

Each has a test that fails without its fix: two in `page_cache.rs`, one in `no_room.rs`. The first two use EIO, not ENOSPC. The restart's test
failed at first even with the fix, and so did a direct read: the FUSE file under the loop device had a cache too. The test now empties that.

The snapshot at first waited after *one* refusal. `what_is_acknowledged_between_refused_writes_and_syncs` failed on that: writes were
refused for longer after a single bad sync, and one seed sold nothing. The store was changed, and the test was not. That test is weak in
one way: while a checkpoint is refused its writes fail in no time, and 5 of its 40 seeds used up their last ones like that.

A second reader found that a good append to the journal reset the count of refused snapshots. Where appends fit and a snapshot took
longer than 250 ms, the second refusal never came: in `a_slow_snapshot_that_finds_no_room`, all 19 pauses were 256 ms, and writes fail
during those. Now only a good snapshot resets it. Writes still fail for 250 ms after each refused snapshot, though the journal has room.

By reading, these hold:

- **A repeated write cannot land on something newer.** A slot, a ring block or a superblock is reused only after a good sync
  that covers the old write, and that sync forgets it. A held write of zeros or repair keeps its slots out of use.
- **A failed write that lands later is marked**, as alone or in doubt, by the record that carries it. No meeting starts until it is durable.
- **Memory.** Data is now held until its sync and not only its write: two commits at most, by reference. A blocked node takes no more.
  Each write costs a list and a reference count per block, and no copy. That was not measured.
- **Stopping** does not wait for room, and is then a crash.

Left as it is: `revert` on a blocked node is accepted, and answered only once there is room, as on a hung disk.
