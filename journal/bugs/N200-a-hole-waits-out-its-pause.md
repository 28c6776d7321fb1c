# N200: A hole waits for minutes beside a peer that could mend it

Status: fixed
Found by: [other seeds](../lucky-seeds.md) for a simulated incident.

## How it showed

A node had a hole, and its full peer had that block in a replica. Under a flapping link the hole stayed for the whole 100 s, so the peer kept the replica, and its sales failed.

## Cause

The pause between passes doubles also when the peer cannot be asked. A session began a pass only once its replica was whole, or the pair was level.

## Fix

Each session between two working disks begins with a pass.

## Test

`a_hole_from_a_long_cut_is_mended_as_soon_as_the_peer_can_be_asked`.
