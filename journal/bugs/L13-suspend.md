# L13: After a suspend, old data is served, and an old write replaces a newer one

Status: fixed
Found by: the review of fd06d48.

## How it showed

A node's machine was suspended while its peer's client overwrote a block. On waking, the node answered a read with the old data, and carried out a write that had waited in its socket, on top of the newer one.

## Cause

A node knows of a pause only by a gap in its clock. That clock was `CLOCK_MONOTONIC`, which does not count a suspend.

## Fix

The event loop's clock is `CLOCK_BOOTTIME` (`system/clock.rs`), so a suspend is a pause like any other.

A hypervisor that stops every clock of a guest leaves no sign at all. The guest that was paused, and one whose link is cut at this instant, then have the same memory, disks, clocks and packets.
So it answers as any node does at a cut, and `guarantees.md` says so.

## Tests

`suspend::a_node_that_wakes_from_a_suspend_serves_no_old_data` and `suspend::a_write_that_sat_through_a_suspend_does_not_replace_a_newer_one`. They stop the daemon, and take that time off `CLOCK_MONOTONIC` with a
preloaded library, as the kernel would. Both fail on fd06d48. The original case passes. No real machine was suspended.

## Cost

None.

## The test of what is open

`a_server_that_was_paused_with_its_clocks_gives_no_old_data`, in the simulator, is expected to fail. The same pause with running clocks gives the new data.
