# N103: A node that is behind reads old data while its link is up and the meeting stalls

Status: fixed
Found by: an independent check of the promises.

## How it showed

A node said `separated` and `linked`, and read a block as it was before its peer's lone write. A relay that flips a bit in the length of a TLS record showed it again.
Promise 2 held, since a separated node owes only its own writes. G20 did not: with the link up, a node that is behind never reads old data.

## Cause

Reads were served from the node's own volume until the meeting had its verdict. That takes milliseconds as a rule. But a record whose length is too great swallows heartbeats for up to a minute, and their bytes keep the link alive.

## Fix

Clients' reads wait for the verdict, unless the node has written alone since it last had a link, so that it cannot be merely behind. The wait is bounded as for any slow peer (H3).

## Tests

`nobody_reads_old_data_while_the_link_is_up_and_the_meeting_stalls`, in the simulator, fails without the fix.

## Cost

Such reads wait for two round trips at each meeting, for the link timeout if it falls silent, and for 6.4 s if it stalls. The node then drops the link, and serves what it has, as in any cut.
