# Q320: Writes that wait for the pool are dropped after a clean disconnect

Status: fixed
Found by: an independent tester. The fix of Q97 made it common.

## How it showed

Four clients each sent one write of 24 MiB and disconnected cleanly, beside the peak. Three of the writes never took effect. The build before lost one in twenty.

## Cause

As in Q8, the node had forgotten what others wrote since the write's date. That fix covered one place where a write can wait.
It missed the wait for the pool, a payload that takes long to arrive, a socket with a backlog, and the node's own queue.

## Fix

After every 1,024 writes, and once a second, the node takes the oldest date of all of those, and remembers every write since. So no place needs to announce a wait.

The limit of 262,144 writes remains. That is 17 s of the peak.

**Cost:** one look at each connection and each unfinished write for 1,024 writes. A client that stops within a request keeps up to 14 MiB in use.

## Test

`a_write_that_took_long_to_arrive_is_carried_out_after_a_clean_disconnect` and `a_write_that_waits_for_the_quota_counts_as_held_back`. The tester's case lost none of 20 writes, through either node.
