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
