# Q432: An idle virtual machine is restarted after a restart of its daemon

Status: fixed
Found by: an independent tester, with QEMU's block layer and no guest.

## How it showed

The daemon restarted under a service with `--no-mount`, and the guest then had no use for its disk. `NOT_SERVING` came after 34 s, and the unit was ended as hung after 90 s.
Such a seller also counted as fenced if it met another seller after the first 30 s, and so stopped whatever it had sold.

## Cause

QEMU connects again only at its next request. Its hold lapses after `hold_grace`, and the service took a volume without a holder for one that its units have lost.

## Fix

The service notes the processes that the node remembers as the daemon starts. Each is dropped when it connects or dies, and all are when the service stops.
Those that are left stand for a holder, while they outnumber the fenced clients and the peer has no holder. Beside another seller they do so only if this node has lone writes, since otherwise that seller keeps the hold.
The runner is unchanged, so a guest without its daemon is killed as before ([Q71](Q71-a-guest-runs-on-beside-its-successor.md)).

| Other options | |
|---|---|
| Excuse units that ran before this daemon, until they have connected once | A guest that was fenced before the restart, or since, would pass for serving for ever |
| Excuse any client that may come back | So would a unit that has dropped its connection to a daemon that never stopped |

## Test

`an_idle_virtual_machine_outlasts_a_restart_of_its_daemon`, which failed before. `an_idle_virtual_machine_that_could_not_come_back` and `an_idle_virtual_machine_goes_on_beside_a_rival`.

## Cost

A unit that lives on after a restart of the daemon, and never connects again, looks like an idle one. Only `--check` tells them apart.
A guest with a ticket is not known as a process, and is still restarted. So is one beside a fenced client that is no process.
