# T82: After a second pause, an old write lands on a newer one

Status: fixed
Found by: an independent test of the fix for T3.

## How it showed

A node stood still for 0.45 s as a client began a write of 32 MiB, and the link held. A newer write in that range was acknowledged on the peer. After a second pause, the old write replaced it, 12 times of 12. The simulator showed the same with a new meeting in place of the second pause.

## Cause

`Late` kept what the peer had written since the last pause alone. The next pause or meeting cleared that.

## Why the checks missed it

T3's tests had one fault each.

## Fix

`Late` keeps a set for each pause of the last minute, across meetings.

That minute at first included paused time, and an older write was then taken. So a second pause of over a minute, or a write that lay unread for as long, brought the bug back. Now only running time counts, a set stays while a write from before it is under way, and a write that is older than a forgotten set is refused (`writes/overwritten.rs`). What a switch has brought had the same mistake.

## What else was tried

Nothing. One set for all pauses would refuse a write because of others that came before it.

## Test

`so_does_one_that_waits_through_a_second_pause`, `so_does_one_whose_second_pause_lasts_for_minutes`, `so_does_one_that_lies_unread_for_minutes` and `so_does_one_that_waits_through_a_new_meeting`.

## Cost

A set of blocks for each pause, for a minute. A write that lies unread through a pause and for a minute more fails whatever its blocks, if the peer wrote in that minute.
