# N233: The only writer leaves a slow but sound link or disk

Status: open
Found by: the twins of the simulator's `patience.rs`.

## How it shows

With the default patience, five tests of pairs that must not split do split. Their links take 5 to 40 ms each way, or their disks 20 and 60 ms. Nothing is lost.

## Cause

It was not traced. The simulator makes one delay in 32 up to ten times as long, and [the limits](../impatience.md) count only the shortest round trip, not how much it varies.

## Test

`the_only_writer_stays_beside_a_jittery_link_or_disk` is expected to fail.
