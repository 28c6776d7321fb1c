# Q382: After a short pause just after a start, a late write destroys a newer one

Status: fixed in part
Found by: an independent tester of the fix for [Q360](Q360-a-short-pause-without-a-lease.md).

## How it showed

A node started beside the only writer, and stood still for 0.25 s in its search, with a write in its socket. The peer acknowledged a newer write to that block, and the older landed on top, in 6 of 6 tries.

## Cause

A start forgot that the peer was the only writer, until its first pulse.

## Fix

Until that pulse, the history stands in: the least patience counts if only the peer's clients wrote in the last session that had writes.

## What was left

If this node's clients wrote in that session too, only a pause of over 0.35 s counts, as [beside any peer that is not the only writer](Q381-a-peer-that-is-not-yet-the-only-writer.md#what-was-left).
To count 22 ms after every start would fail a restarted seller's first writes on any busy host, wherever the peer has written the same blocks alone.

## Test

`a_write_gives_way_after_a_short_pause_just_after_a_start`. `a_short_pause_of_a_restarted_writer_lets_no_write_land_late` is expected to fail.

## Cost

That of Q360, from the start on.
