# H14: A resync can fall to 1.2 MB/s, and stay there

Status: fixed
Found by: the review of fd06d48.

## How it showed

If the disks or the link got slower during a cut, the resync after it ran at its slowest pace for 20 to 40 s, or for good on a machine whose load kept changing. The drill's `fetch-fills` missed its limit on a busy machine.

## Cause

The pacer compared delays with those from before the cut, and blamed the resync for the difference. It learnt the new round trip by a 64th twice a second, and lifted its ceiling by one step a second.

## Fix

A delay that outlasts the slowest pace is not the resync's, so the usual round trip may then double twice a second, up to 10 ms. A ceiling is dropped once the usual latency of writes has grown by half since it was set.

## Tests

`a_resync_does_not_crawl_because_the_disks_or_the_link_got_slower_during_the_cut` in the simulator. Its four slowed resyncs of 4,000 blocks took 6, 15, 9 and 12 s without the fix, and take 2 to 6.4 s with it. The resync still dips to its slowest pace first.

## Cost

If so many pairs share a switch that even their slowest paces fill it, they now accept a queue of 10 to 20 ms within seconds, where that took about a minute. This was not measured.
