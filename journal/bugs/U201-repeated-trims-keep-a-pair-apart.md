# U201: Repeated trims of a hole keep a pair from meeting

Status: fixed
Found by: the record of clients under faults, at 87c8f946. Release 0.3.0 has it too.

## How it showed

Both nodes were killed under load, and b came back with ten blocks in doubt. For 41 s, a ended each of about 240 links with "this node's disk or volume changed, so the two meet afresh".
Its client went on writing to one disk. The pair met as soon as that client ended, and the record of the data was right.

## To see it

1. Let b lead. Cut the link, send b a write of an empty block, and kill both nodes before it is answered.
2. Start a, write another block, and then trim the empty one every millisecond.
3. Start b.

This release and 0.3.0 each stayed apart for all 8 s, and met within 0.4 s of the last trim. With a trim every 50 ms, both met after one or two tries.

## Cause

A trim of a hole is noted as *spared*. A meeting that finds the peer's unanswered write there counts the trim as a write after all, and must begin again.
The next trim notes the block once more, although it is marked by now. See `outrank_unanswered` in `versions/spared.rs`.

## Fix

What a meeting has shown of the peer's unanswered writes is now kept until a session ends. So a trim of those blocks between two meetings counts as a write at once, as it does during a session.

The first idea was to leave out the blocks that are marked already. But a mark can outlive the peer's catching up, and the peer's unanswered write would then have undone the trim.

## Test

`another_discard_of_that_hole_does_not_make_the_next_meeting_begin_again`, which failed before.
