# K21: Two programs pass for one holder

Status: fixed
Found by: a review of the known limits.

## How it showed

Two programs with one certificate or address both get the hold. Under `hidepid`, the fence of `nbd-client` ended with the parent, and its child came in as a stranger ([L6](L06-persistent-nbd-client.md)).

## Cause

A hidden process was known by its number. For the rest, NBD has no name for a client.

## Fix

A hidden process that asks for no structured replies is known by its user.

## Test

`a_hidden_nbd_client_and_its_child_have_one_key_that_outlasts_them`. The real `nbd-client` was not run.

## Cost

Its fence needs `hold --unfence`.

## What was left in 0.3.0

Two runs look alike. In one, a program opens a second connection, as `nbdcopy` does, or reconnects. In the other, a second program of that kind connects from the same host. The node gets the same bytes from the same address, and must let the first in.

An independent review found that this holds only for NBD as it is used here. A token for each attachment in the export's name would tell the runs apart, if a rebuilt server rejected old tokens, and a predecessor's session were revoked before its successor was let in. That was not built, so this is open.

## In 0.4.0

Addresses, certificates and users name nobody: see [tickets](../tickets.md). Test: `no_program_passes_for_a_holder_at_the_same_address`. The test of the hidden `nbd-client` went with its code.

## The test of what is open

`two_hosts_that_share_a_ticket_do_not_both_write` and `two_clients_of_a_local_proxy_do_not_both_write_without_a_ticket` are expected to fail.
In the first, the second host's write closes the first host's connection, but that host gets in again when it reconnects.
