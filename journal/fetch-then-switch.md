# Fetch, then switch

**Problem.** Up to 3511fa8, a resync's target took its peer's generation before it had the data, and went back
to an older image if the link failed again. That design is described in `docs/architecture.md` at that commit. It
cost forks, seals, debts, write-offs and holes in a volume. Ten of the thirteen bugs that displaced an acknowledged
write needed going back ([bugs-found.md](bugs-found.md)), and a diverged pair mirrored nothing, so one dead disk took
8,000 of 8,000 sales with it.

**Decision.** A node holds *versions*: its volume, a replica of the peer's, and copies. Four rules carry the safety.

1. Fetching never touches the volume.
2. A volume changes only by its own clients' requests, or by a switch, which is one local commit and is never undone.
3. A volume never has holes.
4. A version that is left becomes a copy, unless this node itself proves that the new one has every write in it.

## How it works

**History.** A *generation* has a random ID and names the writes that came before it. A version's *tip* says how many
writes it has of its latest generations. A generation begins at its first write, and none continues after a cut or a start.
A node remembers 4,096 of them.

**Every bitmap is a claim about this node's own disk.** `changed` covers the volume's writes since a tip called `base`, and
`unsent` those since a tip called `told`. A replica equals the version that its tip names, except for its `missing` blocks. Mirrored
writes that the peer has not confirmed are listed one by one, in the *tail*. At a meeting a bitmap is used only if the other side's
version contains the tip that it starts from; otherwise blocks are compared by hash. Nothing depends on what the other disk is
believed to hold, so a restored backup needs no rule of its own.

**A meeting** is two exchanges. Hellos carry the histories. Each node then settles its tail, and says whether it has writes that the other
lacks. A mirrored write that the peer has nowhere was in flight, and does not count.

**A feed** carries one node's volume to the other: first its marks, then every new write in order, and beside those the missing blocks.
The sender *leads*. If one side wrote, or neither, there is one feed, and the follower switches once its replica is whole; the same
feed then is the mirroring of a connected pair. If both wrote, there are two feeds, and nothing switches until an operator decides.

**Clients of a node that is behind** are served through the leader. Their writes go into both volumes and the replica, in a
generation of their own, and count as written by neither side. All their reads go over the link. A connection that has read something
newer than the local volume is closed if it asks for anything while that volume is all there is.

**A node without a usable disk** (failed, hung or full) is a *guest*: it forwards everything, and the peer writes alone. That is allowed only if
the peer has all of the guest's writes. After its first write as a guest it is *outdated*, and serves nothing alone until it has caught up or an
operator runs `accept`. The same holds for a disk that a meeting shows to be an old one. `attach` gives a running node a new disk.

**`resolve`** waits until both replicas are whole, and is then the loser's switch. For a merge, each node builds the union beside its volume in slices,
writes are held, the loser switches, and then the winner does. If the link fails in between, the winner is merely behind. `promote` makes any copy the volume.

**Writes in flight that a switch replaces** go into a doubt copy if the node that lacks them kept running, and into an ordinary copy if it restarted.

**A write that nobody waits for** is dropped when its client goes, unless it already has its place in the order. A write that was sent before a pause or a hung disk ended
fails if the peer's own clients have since written any of its blocks.

**A block that no disk can read** arrives as its checksum alone. It is reported as lost, reads as EIO, and is repaired like any damaged block if the peer ever reads it again.

## Where this departs from the design that it was built from

The choices in this table were weighed by reasoning and by the simulator. Only those with a figure were measured.

| The design | What was built | Why |
|---|---|---|
| The sender records the replica's history when it clears marks, and comparing hashes renews a random ID that both nodes keep | Each bitmap counts from a tip, and is used only if the peer contains that tip | It is one test in place of three rules, and it holds whatever has happened to the other disk |
| *What the peer has yet to get* shrinks on the sender as the peer confirms | The sender hands its marks over, and `missing` is durable on the receiver, in the commit that has the data | The resync then writes nothing on the source, and a restored target brings its own true list |
| A replica can be ahead of a source that crashed, so its tail is lacking again at each link | Before the switch, the leader sends a write only once it is durable there | The corner is gone. The price is two syncs in a row for each write while resyncing or diverged |
| Reads on a node that is behind come from the replica or over the link | All go over the link | One path, and no read can race with a block that is arriving |
| One node switches to the union, and the other is merely behind | Both build the union in slices. The loser switches, and then the winner | No data moves, and the copy is whole on both nodes at once |
| A block that no disk can read is recorded as lost | It is stored as its checksum alone | Reads, repairs and the scrub then treat it like any damaged block |
| Writes in flight that may have been acknowledged go into an ordinary copy | So they do, and in a merge they give way to lone writes | At first they counted as written, and the drill found an older write winning over a newer one in an overlap that did not exist |

## What it costs

- **A divergence fetches about twice the blocks.** No replica is kept while the nodes are apart, so it starts from the volume, and a node must also fetch
  the peer's version of each block that it has itself overwritten. Keeping the common version instead would make every lone write keep its old block, in every split, for the sake of the few that diverge.
- **Each meeting sends the whole `changed` bitmap again,** though no data. At 18 million blocks that is 36 MB, and took 0.9 to 2 s on a busy machine.
- **Writes are slower until the switch.** At 15,000/s the p99 while resyncing went from 3.1 to 4.4 ms, and while diverged from 1.2 ms on one disk to 4.0 ms on two ([docs/benchmark.md](benchmark-runs.md#the-first-design-and-its-rebuild)).
- **A target needs room** for its old volume and the replica together. `empty` is the way out.
- **The code is larger.** `mirror` went from 8,764 lines to about 12,000, by `wc -l`, before the hold was added, and to 13,798 with it. Forks, seals, debts and write-offs are gone. Guests, `attach`, `promote`, merges in slices, and the link's own types are new.
- **Stores of format 1 are refused.** They are moved with the old release's `export`.

## Not built

A diverged node whose disk dies gives its clients errors, although its peer has a whole replica of it. Serving from there would make a replica writable
by a node that has no disk, with a history of its own. Nothing is lost meanwhile, and `promote` brings that version back.

## Wrong guesses

- *"The window for a late write on a linked pair is tiny."* The drill hit it in one round of eight, and then with no race at all, through a cut shorter than the link timeout. See [late-writes.md](late-writes.md).
- *"Forgetting a generation can only prove less."* That held for `contains`, and a test checked it. But the writes in flight were excused one by one, and a forgotten generation whose writes were all excused hid its parents.
- *"A client that read through the peer is safe once the peer has nothing more."* The peer may be a backup by then. Closing such clients whenever the peer had restarted took three more patches, and still closed them after a mere power loss.
  The rule that ended it is the history again: the leader says which writes its replies may show, and the clients are closed exactly if it later lacks one.
- *"Sharing a map by groups of leaves makes a snapshot free."* Beside a layer of 18 million blocks, 15,000 random writes/s copied all of it within a second, and stalled for 200 to 780 ms. Maps are now shared leaf by leaf.
