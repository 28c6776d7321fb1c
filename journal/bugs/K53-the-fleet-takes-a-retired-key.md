# K53: After `rotate-key`, the fleet still takes the old key

Status: fixed
Found by: a review of the documents.

## How it showed

A daemon with the old key passed for the node, even after the fleet had seen the new one.

## Cause

The fleet followed the succession anew each time, and remembered nothing.

## Why the checks missed it

They tried only the new key.

## Fix

It notes each rotation that it sees in a file beside the inventory, and goes by the latest key.

## What else was considered

The inventory itself may be generated, or under version control, so it is not rewritten. A fleet that has not
asked since the rotation cannot know of it, so the manual still says to replace a stolen key's line. The link
keeps its traffic keys, which the node's key does not reveal.

## Test

`the_fleet_refuses_a_nodes_old_key_once_it_has_seen_the_new`.

## Cost

One more file. Where it cannot be written, the fleet warns, and takes the old key as before. A node that is
restored with its old key is refused until its line there is removed.
