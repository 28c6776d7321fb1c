# Where the protocol departs from the starting design

Written with the first version of `crates/mirror`. These were decided by reasoning, not measurement;
the simulator and the drill are what test them.

**A write in flight at a cut is applied again, not promoted.** The design had a second commit that
moves the write into `changed`. That covers writes which this node had applied. It does not cover
those that the second node had forwarded and not yet heard back about, nor the case where the link
returns before the write is acknowledged; each needed a path of its own. Putting all of them back in
the queue is one path. It costs rewriting at most the clients' queue depth, once a cut. The price is
that a write may take effect twice before its reply, as with any initiator's retry (it no longer does: see N23). Reads of those
blocks wait in between.

**An old disk is compared by hash during the resync, not during the meeting.** Hashing 4 TB on both
sides takes the better part of an hour, and the old node could serve nothing meanwhile. Instead every
block with data becomes `missing`, and the sender offers hashes before data. The old node serves at
once by fetching. The price: where the old disk also has lone writes, `diff` cannot say what really
differs, and counts every block with data as written by the newer side.

**The source pushes; the target does not pull.** I first sketched a pull, which needs no state at the
source. But only the source knows its slots, and 18 million reads in block order are 18 million
seeks. Pushing also removes a race: the source drops a block from what it owes when a mirrored write
touches it, so all that it sends predates the adoption and is durable.

**A plan is a function of each block's marks alone.** So the same function serves for a slice of the
volume, for a patch over the few blocks written meanwhile, and for `resolve --dry-run`. The held part
of a meeting is then independent of how many blocks changed.

**One mechanism builds a node's replica of any copy.** The design sends only the loser's own blocks
to the winner. But if the loser's disk dies, an auditor cannot mount scattered blocks. The replica is
now whole: the node freezes its own volume and fetches where the copy differs. The same survey serves
the winner of a resolve, the peer of a fork, and a replaced disk. It costs sending the loser's version
of the winner's changed blocks too, which are counted apart from the resync's bytes.
A wrong first draft: the survey asked what the holder is missing *now*. A block that the holder was
missing, had as zeros, and then had zeroed by a client would be named by nothing. It now uses what
was missing when the session began.

**A node that knows it is old stays silent, even across a restart** (`outdated` in the ledger), until
it adopts or an operator runs `revert`. Otherwise a cut right after the verdict would let it serve
data that it knows to be stale.

**A closed link gets 200 ms of grace, and a paused process looks for its peer as if it had
restarted.** Without them, a node that was stopped for two seconds would wake, see a timeout, write
alone, and diverge on a healthy link.

**One TCP connection with three lanes**, not one for data and one for heartbeats. Any byte counts as a
sign of life, so data cannot starve a heartbeat, and there is one handshake and one failure to handle.
