# The unit tests of the resync's pacer

**Why.** The pacer [has one rule now](../latency-bound.md), and its probes, its mean and its ceiling are gone. The tests in `resync/pacer.rs` drove those directly.
No test of a fault, in the simulator or on real daemons, has changed.

| Test | Before | Now |
|---|---|---|
| `a_resync_takes_what_its_clients_can_spare` | The last pace doubled the mean. Clients who were slow beside one batch brought it to a trickle | Each pace of ten seconds keeps to the bound. Such clients bring it to one batch, as decided |
| `a_resync_yields_to_writes_that_outlast_its_epochs` | Ended at a trickle | Stays at one or two batches |
| The two about a long queue | The slowest pace; no block earned | One test with both assertions |
| `a_resync_stays_clear_of_a_limit` | Under 1% slow and over four batches, in 60 s | The same, in 20 s |
| `slow_writes_that_are_not_its_doing`, `without_clients_it_still_yields` | The last pace | Each pace of ten seconds |
| `a_queue_is_not_mistaken_for_the_usual`, in `echo.rs` | Learnt slowly while probing | There are no probes. It checks both speeds of learning at the slowest pace |

# A resync that costs one snapshot

**What.** In format 8, `a_resync_that_does_not_fit_costs_only_the_snapshots_whose_room_it_needs` fetched up to block 230. It now runs twice, to 204 and to 220. Its assertion and its seed are unchanged.

**Why.** It needs a size for which one snapshot must go and two need not. 230 was at the upper edge, where the answer depends on whether a checkpoint has just grown, which in this miniature is 8 blocks.
With the new pacer a dump came two blocks before the end, the disk was truly full, and a second snapshot went. Each fourth size from 196 to 228 costs one. From 232 to 248 it is one or two, in no order.

**Is it as strict?** It has one case more, and each still fails if no snapshot or a second one goes. It no longer shows that the last ten blocks fit.

## Checked by somebody who did not write it

The snapshots' test is **looser**: its workload was made smaller because it failed. At 230 blocks the old pacer cost one snapshot, and the new one costs two. The reason is plausible, and I did not trace it.
A full disk may give up snapshots, so no promise is broken. But nothing shows any more that a fetch near that edge costs only one.

The unit tests follow a new rule. Checking each pace of ten seconds is stricter. Two are **looser** by design: beside very slow writes the resync keeps one or two batches under way, where it fell to a trickle.
And clients who take 1 ms may now be slowed to 3 ms, where it was 2. The echo's test now has 60 ms and 200 echoes for the slow learning, where it had 6 ms and 100.
