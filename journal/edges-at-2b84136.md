# The edges at 2b84136

These faults were seen with real processes, and led to the five rules for the edges. Each has a test in
`crates/twinvol/tests/incidents`, with each node's directory on one disk and its data on another, as in the guide. The tests were
written from the reports, before the new core existed, and were first run against 2b84136. The middle column is from one run of each there, as root, in a debug build.

| Case | At 2b84136 | Now |
|---|---|---|
| `memo.rs`: `b` acknowledges 800 writes through `a`, and comes back in a cut with its old disk, after a stop or a power loss | The first block reads as its old version | `b` answers nothing alone, and says `OLD_DISK` |
| `losses.rs`: 1,000 lone writes, made in a cut or while the peer's disk is out. Their disk is replaced, running or stopped, or rolled back, or restored from files | Seven of the eight end with health OK and no loss. The eighth says "up to 1 block", and names the wrong node | Both nodes report and log the loss, and never count too few |
| A loss that nobody has accepted, and then another new disk | The loss is gone | It outlasts the replacement of both disks |
| 800 sales are in a copy that was made while diverged | Both nodes count 0 blocks on one disk only, and the peer's copy gives EIO | They are counted until they are on both disks, and are a loss if their disk dies sooner |
| `fences.rs`: a fenced client, and a new disk at a restart. The fence was made with the disk in, or out | It writes, with health OK. With `attach` instead of a restart, the fence held | Its opening is refused |
| A read-only ext4 is remounted for writing, after the other node has sold 100 tickets, linked or in a cut | All 100 are gone | The stale mount cannot sell, and all 100 are there |
| `reserve.rs`: 80 MiB to fetch, and 48 MiB free. Then 4,096 sales in 64 batches, diverged, or behind and cut off again | All 64 batches fail. With the link left cut, none does | None fails |
| A whole replica, and then a full disk | 6 of 64 batches fail | The replica is given up, and none fails |
| `behind.rs`: a new mount on a node that is behind, or whose new disk is being filled | Its first write had no answer after 11 s | Behind, it is refused with the reason after 10 s, or sells once level. Being filled, it sells at once |
| `power.rs`: nine orders of power loss under load, with no cut, a cut at that moment, or one before. Shared and exclusive | See below | Health is OK, with no command |
| `losses.rs`: a disk fails at the first write of a cut, and comes back intact | `WRITES_LOST`, "up to 1 block" | Health is OK |
| A disk fails under load, and comes back intact | A needless copy in one run, and `DAMAGE_SEEN` in another | Health is OK |
| A backup from before a `release` is restored | The copy is back. If the backup had only its listing, so is a loss of 15 blocks | Neither comes back |
| `memo.rs`: a disk with a flipped bit is replaced | `DAMAGE_SEEN` stays | Health is OK |
| `second_thoughts.rs`: a waiting `resolve`, and `--withdraw` or Ctrl-C | There is no such option, and after Ctrl-C the decision still waits | The pair stays diverged, and the other side can still win |
| `openings.rs`: a stock client opens the volume on the node that does not hold it | It opens. There is no `NAME.ro` | It is given the reason. `NAME.ro` opens, and listing takes nothing |
| `memo.rs`: the directory's disk hangs or fails | There is no memo | The first lone write is answered within a second, and `MEMO_LATE` is raised |

## Power losses

To count them at 2b84136, each story was played on a new pair, once from each side, with `hold_grace` at 2 s. That was before the test
added its last-moment writes. Of 96 runs, 5 ended with a needless copy, 6 with `SWITCH_WAITS` about a dead client, and 2 with the next mount refused
just after the holder's node had died. That refusal came before the link's timeout, so the test now waits until the survivor has missed its peer.
With the real grace period, all three exclusive tests fail at their first story, on a dead client's hold. The two shared tests without a cut can pass there.

## The four failed reads

They are the closing of a connection, as suspected. A connection on a node that is behind reads one block through the peer. At a cut it is
closed, so that it never sees that block go back. At 2b84136 the reads that it had waiting were answered with EIO first, whatever their
blocks, so also those of its own acknowledged writes, and the log said nothing. Nothing was lost. Now the connection is closed with those reads unanswered, and the log says why.
A new connection reads those writes, and one that has not read ahead is not disturbed. `a_cut_costs_a_node_that_is_behind` shows it.

## What these tests found in the new code

- The EIO above was still there.
- The free space was measured once a second. A disk that was filled just before the link healed began a fetch that did not fit, and after another cut all
  4,096 sales failed. It is now measured again when a link comes up. A disk that something else fills during a fetch still keeps its partial replica if the link is then cut.
- Reads that failed as a whole disk failed were counted as damage, and `DAMAGE_SEEN` stayed after the mended disk was attached.
