# A hole never replaces readable data without a copy

## The problem

In [K17](bugs/K17-a-resync-goes-on-without-a-block.md) the source of a resync cannot read a sale. In T5 a start cannot read the last commit, and no memo says whether it was answered. Both must give EIO, since two runs look alike. But both also dropped the block's older data, and nothing forces that. In T5 it may be the last acknowledged write. In K17 it may be a database's page, with earlier sales.

## The rule

That data goes into a copy of those blocks alone (`versions/under_holes.rs`). There are three places:

| Where | What is kept |
|---|---|
| A switch drops the old volume, after a resync or a merge | Its data under the new volume's holes, in the same commit |
| A fetch puts a hole over an earlier write of the peer's in the replica | That write. It is held for 20 s first, since a source that fails all reads for a moment would leave a copy for each batch |
| A start keeps a commit whose data it cannot read, and that neither the memo nor a later commit vouches for | What the volume had before it |

## What was tried

- A first draft covered only the resync, and only blocks among the replica's changed ones. It missed merges, and the replica's own earlier writes. It also kept zeros, for which an operator would have had to release a copy.
- For the start, the older blocks were first found by a second recovery without that commit. But a start vouches for all that it keeps, so a power loss before its first commit would have lost them. The store now reports them until a later *commit* vouches, and the copy is in that commit. `the_older_sale_outlasts_another_power_loss` sweeps the first 6 ms. It passed by luck, since a torn commit counted too ([U520](bugs/U520-a-torn-commit-ends-a-doubt.md)).
- The label: the draft called it a copy of writes in flight, which `fleet release --in-flight` takes unseen. A new field would be lost on its way through a node of 0.3.0. The listing's `salt` is 0 for every such copy, and every release stores it and passes it on, so 1 now means this kind. A node of 0.3.0 still shows it as writes in flight. The audit log has an ordinary `copy` entry, which 0.3.0 can read.
- A wrong guess: `holes_that_last_are_read_ever_more_seldom` was taken to count the copy's own holes. It counted the sweep, which tries four times a second on a disk that fails every read and has been written to.

## Cost and limits

One `release`, even if the block is mended later. It counts as unsettled until then.
On a full disk a start's older blocks [wait in a note](bugs/U40-the-older-block-waits-in-memory.md), and are listed only once there is room.
A write that the memo knows to have been answered, and whose sector then goes bad, gets no copy: that is plain damage, and its older data was rightly overwritten.
