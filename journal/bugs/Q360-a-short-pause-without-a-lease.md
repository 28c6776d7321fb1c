# Q360: After a short pause without a lease, a late write destroys a newer one

Status: fixed
Found by: two independent testers.

## How it showed

On a shared volume with default settings, a node that was behind in a resync stalled four times, and then stood still for 0.2 s with a write in its socket.
The only writer left it, and acknowledged a newer write to that block. The older then landed on top, in 10 of 10 tries. So it did after a pause of 0.25 s in a meeting, in 7 of 10. 829a8b69 has both.

## Cause

A node learns how soon its peer will leave it from the length of its leases. One that is behind has none, and took its own patience for its peer's.
But earlier waits take the peer's down to 30 ms, and before the feed the peer waits for nothing.

## Fix

Without a lease, beside the only writer, the least patience counts (`Node::peer_is_unbound`). A pause of over 22 ms then makes the waiting writes late.
The patience that the pulse tells would not do: it is that with the disk, and a paused virtual machine looks like a cut.

## Test

`a_write_gives_way_after_a_short_pause_in_a_resync`, `a_write_gives_way_after_a_short_pause_in_a_meeting`. The testers' cases now pass 5 and 10 times of as many.

## Cost

Such a node looks at its clock every 11 ms until it is level. A write that sat through such a pause fails if the only writer has written its block alone. Exclusive volumes are not affected.
