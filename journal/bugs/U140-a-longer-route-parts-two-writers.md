# U140: With the shipped settings, a longer route parts two writers

Status: fixed
Found by: running the simulator's `patience.rs` with the shipped patience. It failed before [U12](U12-a-lasting-fault-freezes-the-only-writer.md) was fixed, too.

## How it showed

The round trip grew to 80 ms, unknown to the kernels. One node wrote all the time, and the other every 8 s. The first left, and said that the link was narrow.

## Cause

After 2 s it counts as the only writer. Its limits allow only for the kernel's round trip, and bytes that take longer than that pass for a full link.
The fix of T184 measures the real round trip, but only the other judge uses it.

## Fix

While the peer's clients may write again, the only writer's limits use that measurement too, and it asks for one as soon as the link is behind. The echo takes a second, so
the link's sum cannot end the patience meanwhile. Either half alone left a case that split.

The short settings keep the sum, since they promise to leave a narrow link within 100 ms. With the defaults, such a link is left after 6.4 s while the other node may write, as it is by any two writers.

## Tests

`two_writers_with_the_shipped_settings_do_not_diverge_on_a_longer_route`, and `two_writers_do_not_diverge_if_the_route_changes_between_the_rare_sales`. Both failed before.
With 16 other draws of the delays, the second split once: a single wait reached 0.7 s before the first echo, which is a cut by any measure that the node has.
