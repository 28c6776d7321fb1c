# T183: A long TCP write fails beside a failed disk

Status: open in part
Found by: an independent test of the latest fixes, with real daemons.

## How it showed

Once the host's client had written any block, each write of 4 MiB through its guest got EIO. 0.2.0 did the same.

## Cause

A guest has no feed, so its host asked about every piece.

## Why the checks missed it

No guest had a TCP client with long writes.

## Fix

The leader's questions count too, so the rest of a write of data goes whole after the second. Long zeros and trims can still fail.

## What else was tried

See [T187](T187-an-age-from-a-clock-that-stood-still.md).

## Test

`a_guests_long_write_of_data_needs_few_signs_of_life`. `a_guests_long_request_needs_few_signs_of_life_beside_its_hosts_writes` is expected to fail.

## Cost

The guest's other writes wait behind that rest.
