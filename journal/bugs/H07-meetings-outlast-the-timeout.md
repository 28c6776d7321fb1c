# H7: After some 350 flaps the nodes cannot meet any more

Status: fixed
Found by: the review of fd06d48.

## How it showed

With 2,000 writes in doubt and some 350 flaps while diverged, each meeting held the event loop for longer than the link timeout. The node took that for a pause, and began again.

## Cause

`History::has` walks the history, and a meeting called it about ten times for each write in doubt.

## Fix

`History::any_has` walks it once for all of them.

## Tests

`a_meeting_does_not_take_longer_with_each_flap_for_each_write_in_doubt` compares the processor time of a meeting after 200 flaps, with one write in doubt and with 1,000.
It fails on fd06d48. In the original case the nodes still meet after 1,000 flaps, and the slowest write takes 0.03 s.

## Cost

None is known.
