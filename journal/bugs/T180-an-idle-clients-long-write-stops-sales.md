# T180: An idle TCP client's long write stops the sales

Status: fixed
Found by: an independent test of the latest fixes, with real daemons.

## How it showed

At 20 Mbit/s, a write of 32 MiB held both nodes' sales for 9.5 s, and split the pair. 0.2.0 did not.

## Cause

Since K23, a client that was idle through 4,096 writes is asked for a sign of life. K46's first fix then sent its write whole.

## Why the checks missed it

Their clients were never idle, and their link was wide.

## Fix

The write goes whole only from its second question on.

## What else was tried

To keep it in pieces and reserve its range caused [T188](T188-a-reservation-stops-sales.md).

## Test

`an_idle_clients_long_write_goes_in_pieces_although_it_has_had_to_be_seen`.

## Cost

A write with real rivals still holds the sales while it crosses the link.
