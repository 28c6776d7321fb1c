# Q219: A diverged node wakes, and writes before it has looked for its peer

Status: open
Found by: the simulator, with `replay 757 --switches`.

## How it shows

Both nodes have written alone, and one has been given its disk again. It pauses for 0.9 s, wakes beside its peer, and acknowledges a write alone 17 ms later. No write is lost.

## Cause

Not traced. The node skips the search if it has written what the peer cannot have, and the oracle forgets that at each meeting. So it may be a false alarm.

## Test

None. A minute's shrinking gave no story.
