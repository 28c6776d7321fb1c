# Q71: A virtual machine without its daemon runs on beside its successor

Status: fixed
Found by: an independent tester, on installed guests.

## How it shows

With `--no-mount`, the seller's daemon stayed down, and the standby took over. The old guest went on answering from its memory.

## Cause

The runner ended such a service by detaching its device, and this one has none.

## Fix

Wherever the runner would detach a device, it kills units that have none. It also does so after 90 s without the daemon, when it gives up the address, so the guest is gone before its successor boots.

## Test

`a_guest_whose_daemon_stays_away_is_killed`; installed, `virtual_machine`.

## Cost

A guest whose daemon is away for more than 90 s boots afresh, unless `--takeover` is `never`. Without an address, a standby takes over from a crashed daemon sooner than that, and both guests run until the 90 s are over.
