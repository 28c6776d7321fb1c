# N159: A rebuilt server lets its old holder in, although the other node saw that holder

Status: fixed
Found by: a review of what [N147](N147-an-old-disks-holders-are-forgotten.md) had left.

## How it showed

A client holds an exclusive volume through a, while the pair is linked. a loses its data disk and its memo, and is rebuilt, while the client goes on running. Another client writes. The first then reconnects to a, and is let in with its stale cache, so its writes can undo the other's. Nothing warns of that.

## Cause

Only a node's own memo and disk remember its holders. The other node hears their names, for `status`, and forgets them with the link.

N147 shows that nothing can be done for a holder that came in a cut. That argument does not cover this case, since the other node could have kept a record.

## Fix

Each node deposits its holders and fences in the peer's store, with the run and number of its memo (`versions/deposits.rs`). The deposit goes ahead of a holder's first write, so no opening waits for it. The peer shows it at each meeting.
A memo that does not come from that run joins it like an old disk's note: a client that only the deposit knows is fenced. That covers a restored machine too.

These were considered, and not built.

- To keep the list in the peer's memo. That doubles the memo's room for clients, and makes each opening wait for it.
- To hand over the names that the peer last heard, from memory. Those are not the keys that clients are known by, leave out those that are fenced or gone, and go with a restart.
- To let a new memo refuse every client until an operator allows them. Each rebuilt server would refuse a sound mount, in the middle of a recovery.

## Tests

`a_stale_holder_does_not_come_back_to_a_rebuilt_server_whose_peer_saw_it`, with real processes, was expected to fail. `a_holder_that_only_the_peer_remembers_does_not_come_back_with_its_stale_cache` also has a restored machine.

The oracle could not see this bug, for two reasons. It forgot every cache when a memo went, and it did not count a newcomer's write that was sent together with its opening.
It now keeps the cache of a client whose write was mirrored, unless the peer's disk goes too, or that client returns before the pair is connected.
The planted bug `deposit-ignored` fails the story `a-holder-that-only-the-peer-remembers`, and random schedules with `--holds` find it too.

## Cost

A message whenever the list changes, and nothing for a write. A host that is known by its address, and held the volume when its server went, needs `hold --unfence` even for a new mount.
A restored machine that lets the old holder in before it meets its peer cannot know better, like one that has only lost power.
