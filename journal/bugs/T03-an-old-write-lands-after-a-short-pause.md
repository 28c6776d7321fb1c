# T3: After a short pause, an old write replaces a newer one

Status: fixed
Found by: an independent test that recorded clients under faults.

## How it showed

A write sat in a node's socket through a pause of 0.3 s. The peer left, and acknowledged a newer write to that block. The old one then landed on it, 19 times of 20. So it did after 2 s with `link_timeout = "5s"`, behind a hung memo, and with two writers whose link held. With the long defaults it took a one-way cut just before the pause.

## Cause

A node judged by half of its own link timeout whether its peer might have left. A hung memo did not count, nor did a standstill between the verdict and the feed. Where the link held, the leader asked only whether the client still waited.

## Why the checks missed it

Their pauses were long. The oracle demands this only of a node that stood still for longer than the link timeout.

## Fix

- The limit is three quarters of what is left of the peer's lease, or of a short lease's length, and at least 8 ms (`liveness/standstill.rs`). So it follows the peer's settings and mood, also those of 0.2.0. The node sleeps for half of that at most.
- A disk or a memo counts after half the link timeout, or after three quarters of the peer's `peer_patience` if the session ended in the stall. The pulse names that if it is under 250 ms.
- A follower that has yet to see the feed makes its writes late at once. In a session of over 30 s it meets again for that.
- After a pause of half the link timeout that the link outlasts, the node refuses its earlier writes in the blocks that the peer's clients have written since.

## What else was tried

The short limit for every stall of a disk failed writes without need in 7 of the simulator's fixed schedules. Scaling by the peer's setting alone misses a peer whose patience is mostly spent.

## Test

`short_pauses.rs` in the simulator. Its oracle takes a refusal behind a hung memo for needless, so a random schedule may report one.

## Cost

More writes fail with EIO after a pause, but only where both nodes' clients write one block. Beside `patience = "30ms"`, an idle standby wakes every 11 ms.

## What is left

A pause under the limit counts as a delay of the network. Two runs look alike: in one the node slept and a write woke it, and in the other it stood still for that time with the write in its socket. If the link holds, neither write is acknowledged before the pause ends.
