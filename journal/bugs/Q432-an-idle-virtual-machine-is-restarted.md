# Q432: An idle virtual machine is restarted after a restart of its daemon

Status: open
Found by: an independent tester, with QEMU's block layer and no guest.

## How it shows

The daemon restarts under a service with `--no-mount`, and the guest then has no use for its disk. `NOT_SERVING` comes after 34 s, and the unit is ended as hung after 90 s.
It is started again at once, and no write is lost. One request in that time prevents it.

Such a seller also counts as fenced if it meets another seller after the first 30 s, and so stops whatever it has sold.

## Cause

QEMU connects again only at its next request. Its hold lapses after `hold_grace`, and the service takes a volume without a holder for one that its units have lost.

## What was weighed

The second was built and undone ([the patch](../../experiments/idle-guests-and-missing-cables.patch)). A process that the node remembered at its start stood for a holder while it lived.
An independent tester showed that a unit which lives on and never connects again then sold nothing for good, with health OK on both nodes. The two look alike without `--check`, and a needless restart is the lesser harm.

| Option | |
|---|---|
| Excuse units that ran before this daemon, until they have connected once | A guest that was fenced before the restart, or since, would pass for serving for ever |
| Excuse them while a client that may come back is remembered | A killed QEMU is remembered so too. The hold would have to tell whether that process lives, and is a member's |

## Test

`an_idle_virtual_machine_outlasts_a_restart_of_its_daemon` is expected to fail. `an_idle_virtual_machine_is_left_alone` is its control.
