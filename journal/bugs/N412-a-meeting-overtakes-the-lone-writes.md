# N412: A node gives up on a slow peer, and meets it again before it has written

Status: fixed
Found by: `a_sales_wait_does_not_begin_again_with_its_second_trip`, when other changes moved its timing.

After 6.4 s the node gave up, but its writes were parked for half a millisecond. A new link came up first, the meeting found the node behind, and the writes waited for the whole limit again.

A node that has given up now takes no link until those writes have their places, or for 200 ms. The first try looked only at the queue, and changed nothing.
