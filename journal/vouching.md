# Who vouches for the last commit

**Problem.** Recovery drops a commit whose data does not match its checksums, as a torn write, unless something says that it was synced.
On a quiet volume only one thing said so: the empty commit that follows 50 ms later. Seeds 300646388 and 400287915 each flipped a bit in that commit
and another in the data before it. The node then started without an acknowledged commit, seconds old, and said nothing. Had it been alone,
the other writes in that commit would have been lost too.

**Wrong guess.** After the first seed we called this a limit of any log, wrote it into the guarantees, and taught the oracle to excuse it.
The second seed failed another check for the same reason. It is only a limit for a commit that could still have been in flight.

| Option | |
|---|---|
| Excuse it in the second check too | Leaves acknowledged writes to be dropped in silence |
| A second empty commit | Three flipped bits then do what two did |
| Refuse to start whenever the ring ends in a damaged frame | An ordinary power loss leaves one |
| **In a lull, both superblocks vouch for the whole ring** | Chosen. Either copy is enough, and without both the node does not start. No format changes |

Only the last was built. It costs two small writes and two syncs at the start of each lull of 50 ms or more, and nothing under load or at rest.
Damage to that last, empty commit now stops the node from starting, as damage anywhere else in the log does; before, it was dropped unseen.
The oracle's excuse is gone again.

## Without the empty commit

The superblocks follow that commit at once, so [they could take its place](../experiments/vouch-without-a-commit.patch). The last write is then vouched for just as soon, and costs each node two syncs fewer, of ten.
That is a count from the store's model. It helps only where writes are over 50 ms apart, so a storm at 49 writes a second would hardly notice.

It is not in the product. Two of 1,227 tests failed with it, beside the one that showed [U520](bugs/U520-a-torn-commit-ends-a-doubt.md), and the simulator's long runs were not made:

- `a_salvage_lacks_only_the_writes_of_a_frame` lost four more blocks in format 7. A salvage guesses the zones that a lost frame has added, and a wrong guess is the likely cause. That was not traced.
- `a_node_with_a_slower_disk_leaves_a_lossy_link_too` failed with 2 of 12 shifts, and with 1 of 12 without the change.

The other eight syncs each serve a promise: the commit and its echo, the memo and its stamp, the commit of the records that rode along, and the superblocks.
