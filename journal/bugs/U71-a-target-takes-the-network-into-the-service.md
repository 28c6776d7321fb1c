# U71: A target takes the machine's firewall or network into the service

Status: fixed
Found by: a reading of U2's fix, before any release had it.

## How it showed

With `Wants=nftables.service networking.service` in a named target, both counted as members. They have no running process, so `service set` would not refuse them. A member is guarded and stopped, so a move would take the network down, and a boot would not bring it up.

## Cause

All that a target pulls in was a member, but for systemd's own targets.

## Fix

A unit that is ordered before one of the boot's early targets or the network's is the machine's. It is no member, and cannot be named.

## Test

`what_the_boot_or_the_network_waits_for`.

## Cost

Any other unit that a target pulls in is still a member, even if the machine has enabled it too. `service set` lists it, and refuses it if it runs outside the service.
