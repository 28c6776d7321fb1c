# Q92: A resync yields to waits that it does not cause

Status: fixed
Found by: an independent tester.

## How it showed

On disks of 15 ms, beside 3,000 sales a second with no backlog, a resync got 900 blocks a second. Beside more sales than the disk takes it got 240. At full size it took 983 s.

## Cause

- 64 writes in flight that took 40 ms passed for an overload, although that is only the rate times the latency. An overload then cancelled the resync's share too.
- The resync could add only a quarter to the sales' latency, and on a calm machine nothing beyond 3 ms.
- The queue behind any stall of 40 ms passed for one too. And [the lulls](../lulls.md) saw too few of the stalls that come anyway, since they tended to begin as one ended.

## Fix

A queue is long only if for 0.2 s all its writes take eight times as long as the quickest of the last ten minutes. The resync keeps one block for four of the clients' even then, and may double the usual latency.
Lulls are counted in epochs, and a resync that has crawled for a second learns from every epoch.
[A resync at the disk's speed](../resync-at-speed.md) has the figures.

**Cost:** sales are slower during a resync, which is shorter. An overloaded disk gives a fifth of its time to the resync, and more after ten minutes.

## Tests

In `resync/pacer.rs`: `many_writes_in_flight_on_a_slow_disk_are_no_long_queue`, `long_stalls_that_come_anyway_do_not_make_it_crawl` and `a_resync_yields_all_but_its_fifth_to_a_long_queue_of_writes`.
