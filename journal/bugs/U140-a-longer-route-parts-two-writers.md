# U140: With the shipped settings, a longer route parts two writers

Status: open
Found by: running the simulator's `patience.rs` with the shipped patience. It failed before [U12](U12-a-lasting-fault-freezes-the-only-writer.md) was fixed, too.

## How it showed

The round trip grew to 80 ms, unknown to the kernels. One node wrote all the time, and the other every 8 s. The first left, and said that the link was narrow.

## Cause

After 2 s it counts as the only writer. Its limits allow only for the kernel's round trip, and bytes that take longer than that pass for a full link.
The fix of T184 measures the real round trip, but only the other judge uses it.

## What was tried

Leaving out the link's sum while the peer's clients may write again. The pair still split. I guess that single waits reach 0.7 s, since one delay in 32 is ten times as long.

## Test

`two_writers_with_the_shipped_settings_do_not_diverge_on_a_longer_route` is expected to fail.
