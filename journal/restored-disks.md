# Restored disks: the last two ways to lose an acknowledged write

`docs/guarantees.md` admitted two cases in which twinvol overwrote an acknowledged write and kept no
copy, and the oracle had an excuse for each ([changed-tests/round-1](changed-tests/round-1.md), seeds 921803 and
67808). The code is in `crates/mirror/src/ledger/backups.rs`.

## A backup that lacks only a session's last writes

R acknowledges a write that both disks have, and the cut loses R's confirmation. Or P acknowledges it,
and loses power before it has logged the confirmation. R is then restored to just before that write,
and writes alone. R is the only writer, so it is the source, and P's block is "in doubt".

**What cannot be told apart.** If R's disk was rolled back in place, then both disks hold, byte for
byte, what they would hold had R lost power before its sync. No verdict can be *diverged* for one and
*automatic* for the other. The options were weighed by reasoning, not measured:

| Option | Why, or why not |
|---|---|
| Diverge in both | A pair with one writer would need an operator after a power loss. Promise 3 rules that out |
| Make the confirmation durable before the reply | A second round trip and sync for every write |
| Take P's version of a block that R has neither read nor written since | Reads would have to be logged, R would be missing blocks while it serves, and a block that R had read would still be lost |
| An ordinary divergence copy | It waits for a `release` after such a crash, and grows with every later write |
| **Evidence in the file system** | Taken. It catches copied files, but no rollback in place |
| **What an earlier meeting showed** | Taken. A standing is durable, so it confirms writes. Seed 921803 had such a meeting |
| **A copy of only those blocks, which needs no operator** | Taken, for all that is left |

**The evidence** is the inode number and birth time of `data/blocks`, saved at each adoption. The device
number is left out, since a reboot can change it, and an inode number alone is soon used again. Moved
files matter only if the peer's log is also the longer one, so moving a node to a new disk is not
taken for a restore unless writes were in flight. Beside an incomplete peer the evidence is ignored:
a false alarm would there be a refusal, where otherwise it costs a comparison of hashes or a `resolve`.

**The doubt copy** is a new kind of image, an *excerpt*, which takes its entries once and never grows.
A surrendered image would not do: it notes every later overwrite in its set of lost blocks. One is made
only if the peer restarted and has the shorter log, or forked away from such blocks; a cut alone makes
none. The newest eight stay. It is not replicated, since the write was on that one disk already.
I first took doubt to be always small. After a `revert` it holds all of that node's lone writes, so above
65,536 blocks those are left out.
I did not measure the write path: with no doubt copy it is unchanged, and each adds a lookup in a small
map to an overwrite.

## A backup from a resync whose source then died

The source's marks go at the adoption, so its backup seemed to have nothing to add.

| Option | Why, or why not |
|---|---|
| A copy of every old disk | A `release` after each restore |
| The source keeps its marks until the peer is level | It cannot know how the resync ended, so every such backup would diverge once the history has moved on |
| **The survivor records what it gave up** | Taken. Only it knows that the loss happened |

A *write-off* is a node's name and a range of ordinals. It is made when a node that has forgone blocks
adopts with a replaced disk, passes to every later disk, and does not age out with the history. The
price: every block with data counts as written by both sides, and a written-off backup diverges each
time that it is restored.

## What the simulator found

The usual schedules seldom get here: with the doubt copy or the write-off planted out, 20,000 seeds
still pass, and only the incidents in `backups.rs` fail. So I also ran a scratch schedule with restores
in every seed. Of its first 150,000 seeds, 7 failed; of 400,000 after those fixes, one.

- *Three, my bug.* The new home was saved when mirroring began, so a power loss just then left a node
  that looked restored for another session. It is now part of the adoption.
- *One, my bug.* A backup that itself brought back the forgone writes was written off all the same.
- *Three, my new check.* It wanted a doubt copy of zeros that zeros replaced. It now makes the same
  exception as the check for divergence copies.
- *The last, the oracle.* It credited a write to a backup that had been restored while the old disk's
  confirmation was still on the link.

Another 300,000 found one more slip in the oracle: an emptied disk whose first adoption was undone never
counted as having joined again, so zeros that nobody had written over were taken for a wrong answer.

Before that, seeds 13314 and 132714 of the usual schedules failed my new check on an adoption that
only one node made, on what a since replaced disk had said. Like every objection, it now counts once
both have adopted.

## The restarted writer

A killed writer has the shorter log, so it is the target for the blocks in flight, and a cut after its
first write left those unreadable. Making it the source would let an unrecognised backup serve old
data over a healthy link. Instead such a target fetches them when its first client asks, and only then
answers (`resync/head_start.rs`). A cut before that leaves it unused, so it goes back to its image
with no divergence. My first version sliced the request with `take_front`, which can return more than
it is asked for; the peer refused that message at every meeting (seed 34808).

The incident `a_revert_past_the_nodes_own_sale` began from the very state that this removes. It now gets
there through a block that the peer cannot supply, and still fails with its bug planted.

## How it was checked

At 44baefc, seeds 600,000 to 999,999 pass, as do the 42,570 cases of the search with one fault and
400,000 seeds of the scratch schedule. Seeds 0 to 399,999 passed at 8979158. The three new tests in
`old_disks.rs` fail on the code before the change (41efa41).
