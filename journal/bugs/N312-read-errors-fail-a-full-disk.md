# N312: Two seconds of read errors fail a full disk for good

Status: fixed
Found by: the simulations, on the [paged store](../paged-store.md). No release has it.

## How it shows

Writes get EIO instead of ENOSPC, until a restart or an `attach`.

## Cause and fix

A sweep that could not read gave up once writes had waited for it. If they wait only because the disk is full, they now get ENOSPC, and the sweep goes on trying.

## Test

`no_replica_is_given_up_while_the_peer_cannot_read_its_own_volume`, and `a_full_disk_that_reads_nothing_for_a_while`.
