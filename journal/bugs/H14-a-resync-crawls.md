# H14: A resync can fall to 1.2 MB/s, and stay there

Status: fixed
Found by: the review of fd06d48.

## How it showed

If the disks or the link got slower during a cut, the resync after it ran at its slowest pace for 20 to 40 s, or for good on a machine whose load kept changing. The drill's `fetch-fills` missed its limit on a busy machine.

## Cause

The pacer compared delays with those from before the cut, and blamed the resync for the difference. It learnt the new round trip by a 64th twice a second, and lifted its ceiling by one step a second.

## Fix

A delay that outlasts the slowest pace is not the resync's, so the usual round trip may then double twice a second, up to 10 ms. A ceiling is dropped once the usual latency of writes has grown by half since it was set, or when a probe finds that the mean write, without the resync, is slower than the usual slowest.

## Tests

`a_resync_does_not_crawl_because_the_disks_or_the_link_got_slower_during_the_cut` in the simulator. Its four slowed resyncs of 4,000 blocks took 6, 15, 9 and 12 s without the fix, and take 0.4, 2.1, 3.7 and 5.1 s with it. After a longer round trip the resync still dips to its slowest pace first.
The drill's `fetch-fills`, unchanged, then passed 30 times of 30, in two campaigns on a machine with 32 cores and a load of about 45 to 80.

## Cost

If so many pairs share a switch that even their slowest paces fill it, they now accept a queue of 10 to 20 ms within seconds, where that took about a minute. This was not measured.

## Attempts that failed

Without the rule for probes, the case of 10 ms disks took 8.1 s once replies waited for the memo: the pace stayed at two batches, so the resync never stood aside to learn. Learning faster at the slowest pace did not help, for the same reason.
