# N184: A node that starts serves alone, while its peer still hears the old link

Status: fixed
Found by: the simulator, in a variation of [N180](N180-a-long-message-outlasts-its-sender.md).

## How it showed

On a link that takes 200 ms for a block, A lost power one second into a message of six, and started again at once. It looked for B for 2 s, and then answered a read alone, saying that it was possibly behind.
The oracle demands a meeting first, since B was running and the link was not cut. If A was behind, the read gave old data.

## Cause

The simulated link goes on delivering the message after its sender has lost power. B hears it, so it keeps the old link and wants no other until A's search is over.
A real link would have to hold over 2 s of data outside the sender's machine, as a relay or a deep queue can. It has not been tried with real daemons.

## Fix

A node that has just started already *calls* its peer, on an authenticated connection. That now counts while the peer has a link too. The link ends unless, within the link timeout, its other end reports having received something that was sent after the call.
Ending it at once was not chosen. A backup that is tried out on a spare machine has the same key, and would then take the real node's place. A call that was delayed could also end the very link that it had led to.

## Tests

The story `a-start-beside-a-peer-that-still-hears-the-old-link.txt` failed with all 64 seeds. `a_node_that_is_behind_reads_no_old_data_while_its_peer_still_hears_its_last_life` has the old data, and `the_calls_of_a_copy_of_the_peer_do_not_end_a_link_that_works` the spare machine.

The simulated link had to change too: it passed a call only to a node that rests, and kept a new connection behind the old message. The story still fails with that change alone. No test has real daemons behind such a link.

## What it cannot do

If the call itself waits in the same queue until the search is over, A cannot reach B in time, and that is a cut. So is a `peer_search` that is set below the link timeout.
