# U11: A commit waits behind other clients' queues

Status: fixed
Found by: loads that nobody had tuned for.

## How it showed

Beside 512 reads, or 8 MiB of writes, a commit took 5 to 50 times as long.

## Cause

The daemon gave the node each request as soon as it had read it.

## Fix

Reads and long writes wait for their turn while commits are being made. See [admission](../admission.md).

## Test

Those of `clients/admission.rs`, and `requests_that_wait_beside_short_writes`. No test times it; `experiments/hops/sockets.py` does.

## Cost

Reads and long writes are slower beside a stream of commits.
