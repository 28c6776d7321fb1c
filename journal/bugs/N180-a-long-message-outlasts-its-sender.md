# N180: The oracle expected news of a kill to overtake a long message

Status: fixed
Found by: the simulator, seed 85025109.

## How it showed

A sent a write of 30 blocks through its peer, on a link that takes 200 ms for a block, and was killed. The oracle said that B "is still current, long after its peer has gone".

## Cause

It was the oracle's mistake. It allowed 3 s for the news, but B went on hearing that message for 6 s, and the reset came behind it. B said "possibly behind" as soon as the reset arrived.

## Changed tests

The 3 s now count from the last part of a long message that the node has heard. This is excuse 4. In one run A is killed while its write is still on the link, and in the other it runs on.
B has heard the same in both, and in the second it is linked and current. No other check has changed, and a link that is silent, or carries short messages, has the same 3 s as before.

The story is `a-long-message-outlasts-its-sender.txt`. It failed before the change. Varying it found [N184](N184-a-start-beside-a-peer-that-hears-the-old-link.md).

An independent check accepted the change. It noted that the simulated link has discarded that message at the reset, and still reports its progress. To cancel those events would be the tighter correction.
