# A till that nothing else can stop

## The problem

In an operator's trial a crashing camera indexer restarted PostgreSQL again and again, and the till sold for 46 of 268 s.
A database that hung raised no alarm ([K39](bugs/K39-a-hung-unit-or-a-lost-cable.md)), and a virtual machine had no failover, since `service set` demanded a mount.
Only the chosen options below were built. The others were dropped on paper.

## Optional units

Leaving a unit out of the failure rule is not enough, since it can hold the till up in three more ways.

| It could | So |
|---|---|
| Never finish starting | It is started last, and not waited for. `set` refuses it if a member is ordered after it, as every target is |
| Never finish stopping | It has 10 s, and is killed. In a move that passes while the till still sells |
| Restart the till by being added or removed | The runner takes up a new list, and a new check, under the running service |

## Telling a hang from work

A restart of a database that was only busy costs more than a late one, so every doubt gives the alarm alone.

| Option | |
|---|---|
| Restart after so many failed tries | Kills a recovery, and a database that sells but has no free connection. A mistyped command would restart 300 depots for ever |
| The same, once the check has passed in this run | Mends the first and the last |
| And only if the volume takes no write | A camera's writes hide the hang. It is used without a mount, where a guest's writes pass no file |
| And only if the units use little processor time | Needs a threshold, and takes a starved or waiting database for idle |
| **And only if no thread is seen running or waiting for a disk, and the processes move no bytes** | Chosen. It is looked at every 2 s, and only while the check fails |

The runner reports how long the check has failed, and how long the units have been still. `crates/service` decides, and starts the 60 s anew after any time in which
the daemon or its disk was away. The price is that a unit that logs each failed try is never restarted. One that only computes gets ten minutes, as in a stop.
An ordinary stop would wait for PostgreSQL's hour, so the order is a new one, `Abort`, which kills after 10 s.
At first an operator who answered the alarm with a `move` got the ordinary stop, which kept the abort from coming. A move of still units is now an abort too.

## No mount

The runner cannot see a guest's connection, so it cannot see a fence either, and a fenced QEMU runs on. The daemon knows its holder: units that should have
the volume open and do not are a hang. The volume must be set `exclusive`, since `auto` goes by its contents, and a partitioned disk would have no holder.

## Measured

These are single runs of the installed scenarios, on emulated guests of a busy host.

| | |
|---|---|
| A camera that crashes at each of its 12 starts in two minutes | The till kept its connection. Its longest gap was 1.8 s |
| PostgreSQL is stopped by a signal, beside a camera that writes; two runs | The alarm came after 33 and 34 s. No sale for 82 and 86 s |
| The seller of a virtual machine loses power, with `--takeover 30s` | The guest sold again after 38 s. It is a boot sector under real QEMU, so a real system's boot comes on top |

The first scenario's own check was wrong, since it lacked a password. That gave the alarm "has not passed since the start", and stopped nothing.

## The exact rules, as of 829a8b69

An optional unit starts once the others have, and nothing waits for it. What belongs to it alone is optional too. If it ends, it is
started again, at most every 10 s, unless it is `Type=oneshot`. Both nodes warn with `UNIT_FAILED` until it has run for 30 s.
At a stop it has 10 s, and is then killed. `set` refuses one that another member needs or is ordered after, as a target is after what it pulls in.
It still shares the volume's space and the machine, so limit it, as with `MemoryMax=`. Between two sellers, its writes count as sales.

| The check | What happens |
|---|---|
| Has not passed for 30 s | `NOT_SERVING` on both nodes |
| Still fails, and the units have done no work for 60 s | They get 10 s to stop, and are killed. That is a failure, so the service is restarted, and moves after three. A `move` or `stop` after the alarm kills them likewise, if they have been still for 20 s |
| Fails while they compute, read, write, or wait for a core or the volume | Only the alarm, unless they do nothing but compute for ten minutes |
| Has not passed since the start | Only the alarm. So neither a long recovery nor a wrong command stops anything |

Work counts for the members and for any other program with a file open on the volume, but not for optional units.
Computing is sampled every 2 s, so units that only answer a few reads from memory can pass for still.

- If no unit has the volume open, as when QEMU has been fenced, both nodes raise `NOT_SERVING` after 4 s. After 60 s that is a failure, as a hang is. Any holder on the seller passes for a unit.
- For a check, any write to the volume counts as work, but a read, or a wait for a slow disk, does not. Between two sellers, a guest's boot counts as sales.

## Beside 0.3.0

Its notes and settings ignore unknown fields. A `null` for the mount would have made a note unreadable, and two linked nodes would have counted as apart, so the mount is empty
beside a flag. `set` refuses the new options beside a daemon or runner of 0.3.0. Such settings are stored under another key, so an old runner that is started later refuses them too.
