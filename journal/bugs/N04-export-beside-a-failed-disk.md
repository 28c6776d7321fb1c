# N4: `export` of a running node that is behind gives no warning if the peer's disk has failed

Status: fixed
Found by: an independent tester of the operator's tools.

## How it showed

A node was catching up when its peer's disk failed, with the link up. `export --overwrite` there exited 0 in silence, and replaced a newer image with one that lacked 3,000 sales.

## Cause

"Serves old data" was taken to need a lost link. The same test hid `SERVING_OLD_IMAGE`, and the fleet's `behind`. The status was also read only before the volume was frozen.

## Fix

A node serves old data if it is behind and is not served through its peer. `export` looks both before and after the freeze.
Such a node still exports to a new file, with the warning that the guide promises. It replaces an existing image only with `--salvage`.

## Tests

`a_running_node_that_is_behind_warns_and_replaces_no_backup_when_its_peers_disk_fails`, which fails with the binary of fd06d48. The original case passes.

## Cost

A nightly `export --overwrite` fails while its node is behind and cannot reach the newer data.
