# Tests that changed with Q91

Not yet checked independently. No limit, timing, workload or seed has changed.

| Test | Change |
|---|---|
| `every_write_stays_mirrored_if_a_lost_packet_waits_for_the_long_timer_after_two_cuts` | It was expected to fail, and now must pass |
