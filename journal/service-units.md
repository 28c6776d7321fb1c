# Which units are the service's, and when they serve

## The problem

0.3.0 took the named units and those that are `PartOf=` them, and knew two bad states. On guests, a target's till, a unit that NFS requires, and a unit that was stuck stopping each left a depot without sales and with OK on both nodes ([U2](bugs/U02-a-dead-unit-passes-for-serving.md)).

## What belongs to it

A guard is harmful on the wrong unit: it would keep `network-online.target` or `rpc-statd` from starting on the standby. These options were weighed against the unit files of Debian's NFS server and PostgreSQL, and only the last was built.

| Option | |
|---|---|
| Everything that is pulled in | Guards the network, Docker and `rpc-statd` |
| Refuse any dependency that is not named | Refuses nearly every unit, and would not help a depot that has one |
| Only what nothing else pulls in | Misses a target's till that is also enabled, and takes units that the machine starts on demand |
| **By who pulls it in** | A target is a list, so all of it belongs. What a service pulls in belongs if it is bound to a member, or private. The rest is watched, stays free, and is named by `set` |

systemd's own targets are told by `man:systemd.special(7)` in their `Documentation=`, which needs no list of names.

The members are recorded at `set`. The runner asks again every 30 s what they pull in, and watches that too, but a unit that it finds so never restarts the service. Otherwise an upgrade could stop a depot for a camera that has always failed. For the same reason a unit that a service only `Wants=` is started again alone.

## When they serve

`judge` lists the good states, so one that a later systemd adds is bad. A bad state must be seen twice, 2 s apart. A unit that stays `activating` is left to systemd's own timeout, since a database may be recovering. One whose main process has crashed has nothing to finish, so its other processes are killed after 30 s, and not after PostgreSQL's hour.

## The exact rules, as of 829a8b69

A unit is the service's *own* if it is bound to a member, or if nothing else on the machine pulls it in.
One with `DefaultDependencies=no` or a D-Bus name must be bound. `set` names the services that stay
free, so add `--start` for any of those that uses the volume. Repeat `set` when a member's dependencies change.

A unit serves while systemd calls it active or reloading, and it is not frozen. So does a `Type=oneshot`
unit that has done its work or is skipped by a condition, and any other skipped unit that you have not named. In any
other state it raises `NOT_SERVING` on both nodes within 4 s. If a unit that the service needs has
crashed, and its other processes have not ended after 30 s, they are killed.

## The guard

| Option | |
|---|---|
| `AssertPathExists=` | A package's script gets an error on the standby, and leaves the package half configured |
| `ConditionPathExists=` | An operator's `systemctl start` says nothing, and exits 0 |
| Disable the units | Scripts skip those, but it also removes them from a target's `.wants/` |
| **A condition for a packaged unit that is no instance, and an assertion for the rest** | Scripts start only their own units |
