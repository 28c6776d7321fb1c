# T17: An import in a cut takes writes from under the peer's client

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

An open connection read zeros where it had written. With `auto_merge`, the backup was merged unasked.

## Cause

To the peer, an import was a plain write.

## Fix

A follower closes its clients when it learns of an import, and no merge crosses one.

## Tests

`an_import_in_a_cut_closes_the_other_nodes_clients`, `an_import_is_never_merged`.

## Cost

The other node's clients are disconnected, and an import in a cut needs a `resolve` if both sides wrote.

## In 0.4.0

All that was left needed a peer of 0.2.0, and [that is refused](../nothing-beside-0.2.0.md). Tests: `a_peer_of_0_2_0`, in `make test-rolling`.
