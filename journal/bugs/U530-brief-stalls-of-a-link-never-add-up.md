# U530: Brief stalls of a link never add up

Status: open
Found by: real daemons with TCP's long timer, as [U12](U12-a-lasting-fault-freezes-the-only-writer.md) was fixed.

## How it shows

A link that is silent for 160 ms of every 360 holds the only writer for 46% of its time, in the simulator. Before Linux 6.15, a loss of 1 to 5% did so for a quarter. Nothing is lost.

In [the storm](../storm.md#500-pairs-again-the-answers), 25 writers stayed with a peer on a worse machine through a minute with over a tenth in long waits. This is a likely cause, and was not traced.

## Cause

A silence of under 0.3 s may be one lost packet, and a loss of 1% must split nothing. So it is not counted, unless the link is seen to be lossy or full.

## Test

`a_link_that_keeps_stalling_briefly_hardly_freezes_the_only_writer` is expected to fail.
