# T95: A fenced client comes back as another user

Status: fixed
Found by: an independent test of the clients.

## How it showed

QEMU opened the volume as root over local TCP, and then became `nobody`. It was fenced, reconnected, and overwrote the other node's sale.

## Cause

A client whose process is hidden is known by its user, so it had two keys.

## Why the checks missed it

No client of theirs changed its user.

## Fix

The fence of root's key covers any other user there whose handshake is the same, unless that one is remembered by itself. That also holds outside the PID namespace, and under `hidepid`.

## What else was tried

Nothing. To drop the user from the key would let another user's program pass for a holder that is away.

## Test

`a_fenced_client_that_is_known_by_its_user_stays_fenced_when_it_drops_root`.

## Cost

Such a fence also keeps out other users' programs of that kind, until `hold --unfence`. Health already warns of it.
