# U540: A stopped node cannot take a new data disk as the guide says

Status: fixed
Found by: the first run of the installed scenario `encrypted_disk`.

## How it showed

The guide said to start a daemon that is not running, in place of `attach`. It failed with "cannot create a store: Permission denied", and advised a `chown`.

## Cause

A new file system is root's. Only `init`, `join` and `attach` give it to the node's user, and `attach` first needed the daemon. The unit cannot do it, since a disk that hangs would then hold up the start.

## Fix

`attach` gives the disk away before it looks for the daemon, and the guide says to run it in any case.

## Test

Installed, `encrypted_disk`.
