# U373: A very narrow link holds the only writer for a third of its time

Status: open
Found by: the independent check of 0.4.0's promises, at 8fc41983. It breaks G60, and loses nothing.

## To see it

With default settings, let one client write 4 KiB at a time, with pauses of 2 or 100 ms. Give both ends of the link `tc qdisc replace dev DEV root tbf rate 200kbit burst 128k latency 100ms`.

In five runs of 40 or 60 s, waits of over 0.1 s took 23 to 40% of the time, where G60 allows a tenth. The longest were 1.2 to 3.5 s. The machine was busy, but the same runs had no such wait at 1% loss.

## Cause

Not traced. The log shows a meeting every 2 to 3 s, where the architecture says 10 s beside a fault that has used up the patience. Each ends with "the other node answers, but too slowly".
That bucket queues up to 5 s of data, so the round trip is long, and the waits may count as the link's due.

## Test

It has none. The simulator's `a_narrow_link_hardly_freezes` passes.
