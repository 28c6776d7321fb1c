# N340: a link that loses 30% of its packets can hold the only writer for over 100 ms

**Open.** Nothing is lost.

A change in the sweep drew other random numbers for `a_lossy_link_costs_the_only_writer_100_ms`. Its second seller, a follower, then left the link as `Stuck` 107 ms after the first loss.
Its eight writes were durable 1 ms later, so the store has no part in it. With `TWINVOL_SIM_SHIFT` from 1 to 12, all four sellers stay under 100 ms.
Presumably each packet that does get through begins the 30 ms of patience again. That was not traced.

`the_first_losses_of_a_link_never_cost_the_only_writer_100_ms` is expected to fail. The older test allows that one seller 110 ms until then.
