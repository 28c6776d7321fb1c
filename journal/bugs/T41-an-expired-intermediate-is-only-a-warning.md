# T41: No client can connect, and health is only WARN

Status: fixed
Found by: an independent test of the clients.

## How it showed

An intermediate certificate had expired. QEMU refused the node, whose health was WARN.

## Cause

Only the chain's first certificate decided whether it was valid.

## Why the checks missed it

Their chains had one certificate.

## Fix

The chain is valid while all of its certificates are.

## What else was considered

Verifying the chain as a client would needs the clients' roots, which the node does not have.

## Test

`an_intermediate_certificate_that_has_ended_is_critical`.

## Cost

An expired certificate that no client needs gives ERR too, until it is taken out of the file.
