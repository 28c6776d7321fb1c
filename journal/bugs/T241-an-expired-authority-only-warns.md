# T241: An expired authority keeps clients out, and health only warns

Status: fixed
Found by: an independent test of the clients.

## How it showed

One authority had signed the server and the clients, and ended first. QEMU and libnbd both failed. Health said `CERTIFICATE_DUE`, with a time in the past.

## Cause

Only the server's file could raise `CERTIFICATE_INVALID`. The node itself ignores an authority's dates.

## Why the checks missed it

Their authority outlasted everything.

## Fix

It is also raised once every certificate in `client_ca` has ended.

## Test

`an_authority_that_has_ended_is_critical`.

## Cost

None.
