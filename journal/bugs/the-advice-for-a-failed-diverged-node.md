# `status` sends the clients of a failed node to the version without their sales

Status: the advice is fixed
Found by: a review.

## How it showed

A diverged node's disk failed. Its `status` said "Move clients to the other node", whose volume lacked their sales, although that node had a whole replica.

## Cause

One piece of advice served for every failed node that serves nobody.

## Fix

If the node has lone writes, or is linked and still cannot serve, `status` says to leave the clients, and names the repair and `promote` of the replica. **Cost:** none.

The node still does not serve from the replica by itself (K36).

## Test

`a_diverged_node_whose_disk_fails_does_not_send_its_clients_to_the_other_version`.
