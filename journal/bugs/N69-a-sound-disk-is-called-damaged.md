# N69: A source whose disk fails in a resync makes the other node call its own disk damaged

Status: fixed
Found by: an independent tester of restores.

## How it showed

A node's disk failed while it fed its peer, and was attached again. The peer then warned with `DAMAGE_SEEN` until it was restarted, and so sent the operator to the only disk that had had no fault.

## Cause

Blocks that the source could not read became holes in the peer's replica. When the peer mended those, it counted each as damage to its own disk.

## Fix

A block that is already on record as lost counts as damage only if this disk was seen to lose it, at this start or since. Its repair is counted either way.

## Tests

`passing_errors::the_node_that_was_sent_those_holes_does_not_call_its_own_disk_damaged` fails without the fix. The original case passes.

## Cost

A hole that this disk made before the daemon's last start no longer raises `DAMAGE_SEEN` again, or a line in the log, when it is read or mended. Health still shows it as lost until then.
