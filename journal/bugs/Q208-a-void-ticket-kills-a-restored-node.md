# Q208: A void ticket kills a node that was restored with its memory

Status: fixed
Found by: an independent tester.

## How it showed

A machine was saved with its memory before a ticket's first use, and put back after that ticket had become void. The daemon aborted when the guest came back.

## Cause

Unused tickets are kept only in memory, so that no restore can bring one back. This one did, and it outranked the peer's record of the fence.

## Fix

A record of a ticket outranks its being unused, and a node that finds that it has gone back forgets its unused tickets. **Cost:** none.

## Test

`a_ticket_that_looks_unused_is_void_if_it_is_fenced`.
