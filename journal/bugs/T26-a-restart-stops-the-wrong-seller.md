# T26: A restart makes the wrong seller stop (N475)

Status: open in part
Found by: an independent test of the service.

## How it showed

The node that had taken over was stopped.

## Cause

The outage was only in memory. Also, `settle_two_sellers` ranks by `is_detached` first.

## Fix

The record keeps the outage. The ranking is unchanged.

## Test

T26 in `testing/open-bugs/scripts.txt`, expected to fail.
