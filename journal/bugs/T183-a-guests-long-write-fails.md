# T183: A long TCP write fails beside a failed disk

Status: fixed
Found by: an independent test of the latest fixes, with real daemons.

## How it showed

Once the host's client had written any block, each write of 4 MiB through its guest got EIO. 0.2.0 did the same.

## Cause

A guest has no feed, so its host asked about every piece.

## Why the checks missed it

No guest had a TCP client with long writes.

## Fix

That of [T182](T182-a-long-trim-runs-out-of-questions.md). A busy host forgets its writes within a second, so it also keeps the blocks of the last minute (`writes/hosted.rs`).

## What else was tried

Nothing.

## Test

`a_guests_long_request_needs_few_signs_of_life_beside_its_hosts_writes`.

## Cost

Two sets of blocks on a host.
