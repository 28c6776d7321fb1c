# U373: A very narrow link holds the only writer for a third of its time

Status: fixed
Found by: the independent check of 0.4.0's promises, at 8fc41983. It breaks G60, and loses nothing.

## To see it

With default settings, let one client write 4 KiB at a time, with pauses of 2 or 100 ms. Give both ends of the link `tc qdisc replace dev DEV root tbf rate 200kbit burst 128k latency 100ms`.

In five runs of 40 or 60 s, waits of over 0.1 s took 23 to 40% of the time, where G60 allows a tenth. The longest were 1.2 to 3.5 s. The machine was busy, but the same runs had no such wait at 1% loss.

## Cause

A try at a bad link was taken to cost 30 ms, so the node tried every 1.4 s. But each limit allows for the distance, at up to 16 times the kernel's shortest round trip.
A new connection measured that behind what the last try had left in the queue. So a try took 0.2 to 1.6 s. And waits of under 0.3 s were never counted, since each passed for one lost packet.

## Fix

While the link lacks some of its patience, the round trip counts as at most four times what it did in the last try. A try that is a long wait even so is followed by the rest of 10 s, as beside a slow peer.
Short waits count if the link is seen to be full. [Leaving a slow peer](../leaving.md#a-queue-that-passes-for-distance) has the figures.

## Test

`a_narrow_link_with_a_long_queue_hardly_freezes_the_only_writer` was frozen for 9.5 s of 20 before. [`narrow-link.sh`](../../experiments/narrow-link.sh) runs real daemons.
