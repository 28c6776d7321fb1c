# Q380: With long timeouts, a late write destroys a newer one after a few stalls

Status: fixed
Found by: a review, which followed an independent tester's lead.

## How it showed

Both nodes of a level pair had a `link_timeout` of 10 s. One stalled four times for 0.22 s, and then stood still with a write in its socket.
The only writer left it after 0.23 s, and acknowledged a newer write to that block. The older then landed on top, in 5 of 7 tries.

The lead itself, a pause of 0.5 s while the peer was resting, repeated in 3 of 20 tries. It was [Q360](Q360-a-short-pause-without-a-lease.md).

## Cause

A node judges its pause by its last lease, which shows how much patience the peer has left. With that timeout it asked only every 1.25 s, and the stalls used the patience up in between.

## Fix

Beside the only writer, a node asks again within 0.1 s of each lease, as it does with the default timeout (`Standstill::lease_is_news_for`).

## Test

`a_write_gives_way_after_a_few_stalls_although_heartbeats_are_rare`. The case on real daemons passed 4 of 4 times.

## Cost

A pair with a long timeout and one writer exchanges ten leases a second.
