# T2: After an import, the peer drops sales before it has the copy

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

One dead disk left 306 of 4,096 mirrored blocks. The image was also fetched over a replica that had sales.

## Cause

An import's history contains the writes that it replaces, so the peer proved its own versions needless. The schedules looked only at the healed pair, and never at one disk midway.

## Fix

Across an import whose copy is not whole here, a volume or replica becomes a copy. An import is known by its copy, whose base is later than its tip, so no format changes. Giving it no parents was not built: every import would need a `resolve`. The cost is a further copy when the nodes differed. A peer of 0.2.0 still drops its versions, so `import` refuses to replace data beside one, if it has met it since its start. `make test-rolling` shows that.

## Tests

`the_peer_keeps_each_sale_that_it_has_until_it_has_the_copy_that_an_import_left`.

## What was left in 0.3.0

A node that has not met its peer since its start does not know that peer's release. Two fixes were weighed, and neither was built. To refuse every such import would stop a depot from restoring a backup beside a dead peer. To refuse the later meeting would leave all new sales on one disk until the upgrade.

A third was built, and passed its test: `experiments/remember-the-peers-release.patch` keeps the peer's release in a new file. It came after this release's formats were frozen. With it, a node that has never met an upgraded peer refuses to import over data, even if that peer is dead.

## In 0.4.0

All that was left needed a peer of 0.2.0, and [that is refused](../nothing-beside-0.2.0.md). Tests: `a_peer_of_0_2_0`, in `make test-rolling`.
