# T104: A daemon at its limit of open files lets a fenced client in

Status: fixed
Found by: an independent test of the clients.

## How it showed

A fenced QEMU's reconnect took the daemon's last descriptor. It was let in, and overwrote the other node's sale.

## Cause

Any failure to read `/proc` passed for a hidden process, which has another key. The search for a TCP client did the same, and so did the one that ends an `nbd-client`'s fence.

## Why the checks missed it

None opened as a fenced client at that limit.

## Fix

A look that has lacked a descriptor or memory fails (`process::surely`). The connection is then closed, or the fence stays.

## What else was tried

Nothing.

## Test

`a_daemon_that_has_no_descriptor_for_a_look_at_a_client_does_not_take_it_for_another`.

## Cost

At that limit, a local client must connect again.
