# N184: A node that starts serves alone, while its peer still hears the old link

Status: open
Found by: the simulator, in a variation of [N180](N180-a-long-message-outlasts-its-sender.md).

## How it showed

On a link that takes 200 ms for a block, A lost power one second into a message of six, and started again at once. It looked for B for 2 s, and then answered a read alone, saying that it was possibly behind.
The oracle demands a meeting first, since B was running and the link was not cut. The data in that story was right.

## Cause

The simulated link goes on delivering the message after its sender has lost power. B hears it, so it keeps the old link and wants no other until A's search is over.
A real link would have to hold over 2 s of data outside the sender's machine, as a relay or a deep queue can. It has not been tried with real daemons.

## Attempts

None was made. B could give up its link when the peer dials anew, which changes how links are made. If the daemon turns out to do that in time, it is the simulated link that must change.

## Tests

`crates/sim/stories/open/a-start-beside-a-peer-that-still-hears-the-old-link.txt` fails with all of its 64 seeds, and `every_open_story_still_shows_a_grave_failure` expects that.
