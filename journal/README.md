# The journal

One file for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses.
Each is as of when it was written, so the older ones describe the first design, which ended at 3511fa8. Present figures are in [docs/benchmark.md](../docs/benchmark.md) and [docs/storm.md](../docs/storm.md).

| | |
|---|---|
| The bugs | [One file for each, with an index](bugs/README.md) |
| The code | [layout](layout.md), [memo-crate](memo-crate.md) |
| The protocol | [five-rules](five-rules.md), [who-may-write](who-may-write.md), [fetch-then-switch](fetch-then-switch.md), [core-protocol](core-protocol.md), [link](link.md), [second-path](second-path.md), [short-timer](short-timer.md), [small-packets](small-packets.md), [last-disk](last-disk.md), [tagged-fields](tagged-fields.md), [link-timeout](link-timeout.md), [impatience](impatience.md), [restored-disks](restored-disks.md), [possible-losses](possible-losses.md), [merging-by-itself](merging-by-itself.md) |
| The store | [store-layout](store-layout.md), [store-format](store-format.md), [large-maps](large-maps.md), [map-seam](map-seam.md), [paged-store](paged-store.md), [lived-in](lived-in.md), [conversion](conversion.md), [comparing](comparing.md), [parked-sets](parked-sets.md), [long-meeting](long-meeting.md), [smaller-sets](smaller-sets.md), [disk-engines](disk-engines.md), [device-queue](device-queue.md), [full-disk](full-disk.md), [vouching](vouching.md) |
| Speed | [baseline](baseline.md), [load-generator](load-generator.md), [write-path](write-path.md), [durability](durability.md), [carried-commits](carried-commits.md), [leased-stamp](leased-stamp.md), [resync-order](resync-order.md), [resync-rates](resync-rates.md), [resync-pacing](resync-pacing.md), [ceiling](ceiling.md), [short-turns](short-turns.md), [short-path](short-path.md), [lone-write](lone-write.md), [timing-switches](timing-switches.md) |
| Many pairs | [storm](storm.md), [sharing](sharing.md), [cheap-nodes](cheap-nodes.md), [fleet](fleet.md) |
| Clients | [one-writer](one-writer.md), [nbd-protocol](nbd-protocol.md), [client-bounds](client-bounds.md), [late-writes](late-writes.md), [memo-file](memo-file.md) |
| Operators | [deciding](deciding.md), [service](service.md), [backups](backups.md), [snapshots](snapshots.md), [import](import.md), [auditor](auditor.md), [growing](growing.md), [audit-log](audit-log.md), [monitoring](monitoring.md), [log-backlog](log-backlog.md), [admin-api](admin-api.md), [pages](pages.md), [key-check](key-check.md), [key-proof](key-proof.md), [joining-and-keys](joining-and-keys.md), [packaging](packaging.md) |
| Testing | [simulator](simulator.md), [swarm](swarm.md), [simulating-the-hold](simulating-the-hold.md), [simulating-the-memo](simulating-the-memo.md), [two-way-debts](two-way-debts.md), [test-rig](test-rig.md), [fuzzing](fuzzing.md), [planted-bugs](planted-bugs.md) |
| What the tests found | [incidents-at-3511fa8](incidents-at-3511fa8.md), [edges-at-2b84136](edges-at-2b84136.md), [bugs-found](bugs-found.md), [promise-check](promise-check.md), [database-drill](database-drill.md), [drill-scenarios](drill-scenarios.md) |
| Tests that were replaced | [changed-tests](changed-tests.md), [changed-tests-round-2](changed-tests-round-2.md), [changed-tests-round-3](changed-tests-round-3.md), [changed-tests-round-3-sim](changed-tests-round-3-sim.md), [changed-tests-round-3-oracle](changed-tests-round-3-oracle.md), [changed-tests-round-3-drills](changed-tests-round-3-drills.md), [changed-tests-round-3-check](changed-tests-round-3-check.md), [changed-tests-round-4](changed-tests-round-4.md), [changed-tests-round-6](changed-tests-round-6.md), [changed-tests-round-6-speed](changed-tests-round-6-speed.md), [changed-tests-round-7](changed-tests-round-7.md) |
