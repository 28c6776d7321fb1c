# Q322: An upload over a narrow link is closed as stalled

Status: fixed
Found by: an independent tester. The fix of Q97 caused it.

## How it showed

One `nbdcopy` with requests of 16 MiB over 10 Mbit/s failed within 3 s.

## Cause

Two of its connections filled the writers' pool, and the others starved. The first two were then closed, since each moved under 1 MiB a second.

## Fix

A payload that takes over a second to arrive moves to [the pool for the slow](../client-bounds.md), where any progress is enough.

**Cost:** as for [Q321](Q321-a-slow-reader-fills-a-pool.md). Once that pool is full, a further slow writer can still be closed.

## Test

`an_upload_that_takes_its_time_holds_up_no_other_and_is_not_closed`.
