# Tests that changed with Q91

[Checked by somebody who did not write it](0.4.0-fourth-check.md). No limit, timing, workload or seed has changed.

| Test | Change |
|---|---|
| `every_write_stays_mirrored_if_a_lost_packet_waits_for_the_long_timer_after_two_cuts` | It was expected to fail, and now must pass |
