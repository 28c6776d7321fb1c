# N159: A rebuilt server lets its old holder in, although the other node saw that holder

Status: open
Found by: a review of what [N147](N147-an-old-disks-holders-are-forgotten.md) had left.

## How it shows

A client holds an exclusive volume through a, while the pair is linked. a loses its data disk and its memo, and is rebuilt, while the client goes on running. Another client writes. The first then reconnects to a, and is let in with its stale cache, so its writes can undo the other's. Nothing warns of that.

**Unmount or restart a server's clients when you rebuild it.**

## Cause

Only a node's own memo and disk remember its holders. The other node hears their names, for `status`, and forgets them with the link.

N147 shows that nothing can be done for a holder that came in a cut. That argument does not cover this case, since the other node could have kept a record.

## Test

`nor_does_it_come_back_to_a_rebuilt_server_whose_peer_saw_it`, with real processes, is expected to fail.

## What a fix needs

These were considered. None was built, since none is both small and safe.

- The other node could keep the keys of this node's holders and fences in its memo, and hand them over at a meeting, to be joined as in `Hold::keep_fences_of`. That is the real fix. It changes the memo's format and the protocol, doubles the room for clients in the memo, and makes each opening wait for the other node's memo. Each clean disconnect and each `hold --unfence` must reach that list too.
- The other node could hand over the last names that it heard, from memory. Those are not the keys that clients are known by, leave out the clients that are fenced or whose hold has lapsed, and go with a restart.
- A server with a new memo could refuse every client of an exclusive volume until an operator allows them. Each rebuilt server would then refuse a sound new mount, in the middle of a recovery.
