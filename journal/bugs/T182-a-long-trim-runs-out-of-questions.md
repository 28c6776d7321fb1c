# T182: A follower's long TCP trim fails beside its own node's writers

Status: fixed
Found by: an independent test of the latest fixes, with real daemons.

## How it showed

With a round trip of 15 ms, 5 of 12 trims of 4,000 MiB got EIO. With 0.2.0 none did.

## Cause

A TCP client can be asked only four times. Each contest cost two questions, since the leader asked about the moment at which the piece had arrived, whatever its clients had written.

## Why the checks missed it

K46's test had no distance, and no writer outside the range.

## Fix

A client is asked only about a write that its own would land on. The leader's question has the age of its last write to those blocks (`Writes::last_written`).

At its second question, a request reserves the rest of its range on both nodes, by the new message `Reserve`. Writes to other blocks pass those that wait.

## What else was tried

Nothing.

## Test

`a_long_request_needs_few_signs_of_life_whoever_writes_inside_it`.

## Cost

The leader's writes inside that range wait for the request. A leader of 0.2.0 asks as before.
