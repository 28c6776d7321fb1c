# Q92: A resync yields to waits that it does not cause

Status: fixed
Found by: an independent tester.

## How it showed

On disks of 15 ms, beside 3,000 sales a second with no backlog, a resync got 900 blocks a second. Beside more sales than the disk takes it got 240. At full size it took 983 s.

## Cause

- 64 writes in flight that took 40 ms passed for an overload, although that is only the rate times the latency. An overload then cancelled the resync's share too.
- The resync could add only a quarter to the sales' latency, and on a calm machine nothing beyond 3 ms.
- Stalls that came anyway were mended with [U500](U500-a-resync-yields-to-delay-that-is-not-its-own.md).

## Fix

A queue is long only if its writes take eight times as long as the quickest of the last ten minutes. The resync keeps one block for four of the clients' even then, and may double the usual latency.
[A resync at the disk's speed](../resync-at-speed.md) has the figures.

**Cost:** sales are slower during a resync, which is shorter. An overloaded disk gives a fifth of its time to the resync.

## Tests

In `resync/pacer.rs`: `many_writes_in_flight_on_a_slow_disk_are_no_long_queue` and `a_resync_yields_all_but_its_fifth_to_a_long_queue_of_writes`.
