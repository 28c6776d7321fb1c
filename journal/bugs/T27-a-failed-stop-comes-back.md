# T27: A failed stop disarms the standby (N475)

Status: fixed
Found by: an independent test of fresh schedules.

## How it showed

The standby did not take over.

## Cause

The wish was saved before the peer had confirmed it.

## Fix

A node that is up withdraws a stopped wish.

## Test

Seed 950000650 `--service`, which `make test` does not run yet.
