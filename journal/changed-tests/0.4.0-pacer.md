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
