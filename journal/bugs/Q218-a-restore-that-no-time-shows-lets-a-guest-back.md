# Q218: A restore that the memo's times do not show lets a guest back

Status: open
Found by: an independent tester.

## How it shows

A guest with a ticket sells in a cut, and its node is restored to earlier in that cut. The system disk comes from an image and `data/` from files, or the clock is behind the last meeting.
Health says `WRITES_MAY_BE_LOST`, but the guest reads old data and writes on.

## Cause

[Q5](Q05-a-restored-node-lets-a-guest-back.md)'s fix fences only if the memo looks like a copy, and that rests on file times.

## What was tried

Its first form fenced whenever the store's files were copies, and caught both cases. But it also fenced a guest after a plain move of the data.
Not yet tried: to fence whenever a possible loss of this node's own writes is raised.

## Test

None yet.
