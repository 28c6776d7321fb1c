# T188: A long write's reservation stops sales, and diverges the pair

Status: fixed
Found by: an independent test of the first fix for T182, with real daemons.

## How it showed

At a round trip of 80 ms, a sale inside the range of a TCP write of 32 MiB waited for up to 26 s. A follower with such a sale left its leader, and the pair diverged. No release had this.

## Cause

The write kept its range reserved through 128 pieces.

## Why the checks missed it

They counted questions, on a near link.

## Fix

That was undone. Such a write goes whole again, only trims and zeros reserve, and only on their own node.

## What else was tried

Nothing.

## Test

`a_long_request_needs_few_signs_of_life_whoever_writes_inside_it` is expected to fail again. No test times those sales.

## Cost

A follower's long trim can again fail beside the leader's writers (K46).
