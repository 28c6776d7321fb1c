# N311: The store does not sleep while a large record waits for room

Status: fixed
Found by: the simulations, on the [paged store](../paged-store.md). No release has it.

## How it shows

On a full disk it polls without a pause, in about one seed of 6,000 of its model.

## Cause and fix

The sweep is not polled beside a large batch, but the start of its lull was still a deadline. It now is none then.

## Test

`a_store_sleeps_while_a_large_record_waits`. The model's seed 3664 failed just before the fix, and passed with it.
