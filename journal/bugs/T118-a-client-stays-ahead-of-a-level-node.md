# T118: A client is closed as ahead of a node that is level

Status: fixed
Found by: `make test`, as seed 3695 at 88960d23.

## How it shows

A node with a restored disk serves through its peer, and catches up. 55 ms after it is connected, it closes a client that had read through the peer. Nothing is lost.

## Cause

A client is ahead until the volume provably has the tip of the leader's hello. A full history keeps only the proofs between the generations that a node names, and nothing named that tip once the feed had started. A daemon keeps its newest 2,048 generations in any case, so this is unlikely there.

## Why the checks missed it

It takes a full history, and a hello that names more than its newest generation.

## Fix

The follower names that tip (`Versions::followed`). With this alone, seed 3695 passes at 88960d23.

## What else was tried

Nothing.

## Test

`a_client_that_read_through_the_peer_stays_although_the_history_is_full`.

## Cost

A full history keeps a few generations more.
