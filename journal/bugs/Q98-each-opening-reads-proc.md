# Q98: Each opening reads `/proc` once for every connection

Status: fixed
Found by: an independent tester.

## How it showed

Beside 1,000 idle connections, 20 short ones a second raised the sales' median from 1.6 to 9 ms.

## Cause

The look for ended processes had one key for each connection, and read `/proc` for each in the event loop.

## Fix

The keys are a set. A process is read once when it is first watched, and again only if its pidfd says that it has ended, which one `poll` tells of all. **Cost:** none.

A turn's reads and sends are bounded by [the pools](../client-bounds.md), and the queue for those is no longer walked whole for each waiter.
A turn still looks at each active connection, and an opening at each connection, so that part is bounded only by their limit of 1,024.

## Test

`a_look_reads_nothing_about_processes_that_still_run` counts the calls to `read`.
