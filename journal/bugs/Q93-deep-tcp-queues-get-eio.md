# Q93: Deep TCP queues on both nodes get EIO

Status: fixed for plain writes; long requests and flaps are still open, as [N139](N139-a-tcp-client-can-be-asked-only-four-times.md) says
Found by: an independent tester of the limits.

## How it showed

On each node of a level pair, 8 TCP connections sent 1,024 writes each into one MiB. All writes stood still for 1.5 s, and then a few failed with EIO. There was no fault.

## Cause

A connection can be asked for a sign of life only five times between two replies. A follower spent those on each new batch of writes that it read,
while the connection's earlier writes stood in the leader's long queue. When the leader then asked about one of those, no byte was left, and no reply could come.

## Fix

A client is not asked about a write that waits on the follower while the leader has an earlier one of its own (`waits_to_see`). Either the leader asks about that one, or it is answered.
Both show whether the client is there, for all of its writes.

A write that is made again, and a piece of a long one, still ask at once. A decision may wait for them, and hold up the earlier write meanwhile.

The report suggested that one sign should clear all that the connection had delivered. That already held for rivals on the same node. It cannot hold for the leader's:
a client may die after its sign, and its successor's write may then reach the leader first.

## Test

`a_client_is_not_asked_about_a_later_write_while_the_leader_has_an_earlier_one`. The tester's case failed in burst 2 without the fix, and passed 75 bursts with it.

## Cost

A contested write on a follower waits for its connection's earlier ones, even if their blocks differ.
