# Tests that changed with the sweep's pace in 0.4.0

| Test | Why | What replaces it |
|---|---|---|
| `two_busy_writers_that_part_on_a_longer_route_lose_nothing` | It needs the pair to split by itself, which is the fault K25 and takes luck. With its one seed that came after 0.6 to 2.5 s in three builds, and never in two others, one of them with the new pace. No check of the data had failed | The same story and checks, for the first of the seeds 1 to 8 in which the pair diverges. It fails if none does |

## Checked by somebody who did not write it

It is a change of seed, but of a set-up that needs the fault K25 to occur. No seed whose data check fails is passed over, since that panics. So the check of the data is as strict.
It is **looser** in one way: a seed that does not diverge is dropped with its writes still open, and nothing of it is settled or read.
| `KNOWN` in `random.rs` | It names the one schedule that meets K43, and demands that it occurs. With this release's timing, seed 5000000000069 keeps every promise, and 5000000000130 meets that limit: A leaves a slow link, and its disk refuses every operation 4.6 ms later, before the two have met again. Which change moved it was not traced | That seed, with its exact message, in place of the other, which must now pass. The limit itself is not fixed |
| The same | Seed 5000000000102 now meets that limit too: A leaves a slow link, and its disk fails 4.5 ms later, before any lone write is answered | A second entry, with its exact message. **This is looser:** two schedules are excused one needless error each, where one was. No data is lost in either |

The change to `KNOWN` was checked by someone who did not write it. In the trace of 5000000000102, A's disk fails 4.5 ms after it has left a slow link, which is K43. It excuses two seeds where there was one.

## Made strict again

All eight seeds now run, and each is settled and read whether or not it diverges. The test still fails if none does.
