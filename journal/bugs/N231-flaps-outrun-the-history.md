# N231: A loss is reported when the whole history turns over within one resync

Status: fixed
Found by: a random schedule, once [carried commits](../carried-commits.md) had changed the timing. It is older: 9 of 1,200 neighbours of its story show it before that change, and 10 after.

## How it shows

With a history of 8 generations, an outdated node is being resynced through flaps and kills, while both nodes' clients write. The pair then reports a loss, and may keep a needless partial copy. Every acknowledged write is in the volume.

## Cause

A history spares the generations that the peer may name, and took those to be this node's watermarks at the start and the end of each link. The peer names two more kinds.

- An outdated peer comes to rely on the *tip* that it was shown, which can be beyond the watermark.
- A lone write that is made after our hello was spared, but the peer's hello set the list anew without it. The peer heard of it a moment later.

The first guess, that the replica's own tip was forgotten, was wrong. So was the need for flaps: restarts turn the history over as well.

## Fix

The peer may name whatever this node has shown it: the watermark or the tip, as of the hello, and as of hearing the peer's. Nothing is added to a write.

## Test

`a_sale_made_during_a_meeting_does_not_come_to_pass_for_lost` fails without the fix. On format 6, whose timing the story `flaps-outrun-the-history` needs, none of 12,000 neighbours fails with it.
