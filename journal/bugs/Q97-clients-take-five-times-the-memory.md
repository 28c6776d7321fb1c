# Q97: Clients make a small node take five times its memory

Status: fixed in part
Found by: an independent tester.

## How it showed

Eight writes of 32 MiB took 285 MiB, and 1,000 connections that read no replies 590. The manual allows 128.

## Cause

The quota was 256 MiB, and 512 for a crowd. Buffers of each connection came on top.

## Fix

[Smaller pools, which count more of what a client keeps](../client-bounds.md). The tester's script now peaks at 77 MiB.

**Cost:** a connection has one write of 32 MiB under way, and not two. Writers have 33 MiB in flight together, so a commit waits sooner behind long writes on its own connection.
A writer that sends such a request slowly delays others that hold over 2 MiB. Beyond 64 busy writers, the others get two writes in a turn.

## What is left

1,000 writers have reached 144 MiB, and a mix of all kinds 195. That mix was killed under a cap of 128 MiB, and lived under 256. With TLS, 950 readers that took no replies reached 74 MiB; writers were not measured.
Eight TCP connections on each node, each with 1,024 writes of 64 KiB into one MiB, took 181 to 193 MiB, against 939 before. [Slow clients](Q321-a-slow-reader-fills-a-pool.md) come on top.
What ending clients have left in their sockets is still read at once, up to 512 MiB.

## Test

`large_writes_and_a_crowd_that_takes_no_replies_stay_within_the_stated_memory` took 468 MiB before, and about 90 now. `a_few_slow_uploads_stay_within_the_stated_memory` is expected to fail.
The crowds of fast writers have no test, since their peak depends on the allocator's timing.
