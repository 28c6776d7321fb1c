# T27: A failed stop disarms the standby (N475)

Status: fixed
Found by: an independent test of fresh schedules, in seed 950000650.

## How it showed

The standby did not take over.

## Cause

The wish was saved before the peer had confirmed it, and only a node that lived took it back.

## Fix

A node that is up withdraws a stopped wish.

## Test

`a_stop_whose_node_dies_before_it_is_confirmed`. The judge now objects to a node that says `stopped` beside a linked seller.

## Cost

None.
