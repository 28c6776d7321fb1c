# The pacer's unit tests, with lulls

**What.** The tests in `resync/pacer.rs` keep their worlds, their twenty seconds and all their limits. Their harness has changed in three ways:

- It tells the world the lots that are really under way, which in a [lull](../lulls.md) is one. It still returns the pace, which a lull does not change.
- It gives the echo that each world gave, and holds the bound, since a write is now judged as it ends.
- `slow_writes_that_are_not_its_doing` teaches the bound its 1 ms by a write, and not by a call that is gone.

**Is it as strict?** The limits are about the pace, so they do not count the seventh of the time that lulls take. The new tests count lots under way, and so does `a_resync_stays_clear_of_a_limit`.
