# Q71: A virtual machine without its daemon runs on beside its successor

Status: fixed
Found by: an independent tester, on installed guests.

## How it shows

With `--no-mount`, the seller's daemon stayed down, and the standby took over. The old guest went on answering from its memory.

## Cause

The runner ended such a service by detaching its device, and this one has none.

## Fix

Wherever the runner would detach a device, it kills units that have none. It also does so after 90 s without the daemon, when it gives up the address, so the guest is gone before its successor boots.

With neither an address nor a fence, the standby takes over from a crashed daemon at `--takeover`, so the runner kills the guest a second before that. A daemon that stops cleanly first tells its runner, which then waits 90 s as the standby does.
Letting the standby wait 90 s was rejected, since it would delay every takeover from a dead machine.

## Test

`a_guest_whose_daemon_stays_away_is_killed`, `a_virtual_machine_without_an_address_is_gone`; installed, `virtual_machine`.

## Cost

A guest whose daemon is away for more than 90 s boots afresh, unless `--takeover` is `never`. With neither an address nor a fence, it does so after `--takeover` if the daemon has crashed or is of an earlier release, and a clean stop takes about 0.2 s longer.
The runner's brief has a new optional field. A daemon that hangs is noticed only when an exchange with it times out.
