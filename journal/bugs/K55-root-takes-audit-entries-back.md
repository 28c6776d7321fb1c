# K55: Root on one node takes entries out of its log unnoticed

Status: fixed for the fleet's audit, but for a limit
Found by: an independent check of the promises.

## How it showed

Root put back a node's log together with its store. Every check passed, unless somebody had kept a later head.

## Cause

All that vouched for a log was on the same machine.

## Fix

Each pulse carries the head of the sender's log, and each `cut` entry notes the last one heard. No daemon stops without a cut.
`fleet audit` demands each such hash of the other node's logs (`fleet/audit/heads.rs`), and it serves as a pin for `audit`.

The peer could instead hand the head back at a meeting, for the node to log `break`. But root controls that node's daemon too, and each honest restore would end in a broken log.

## Limits

`audit` on the node alone still passes the shortened log, since nothing there can know better. Entries that the peer never heard of, as in a cut, can be taken back.
So can any by two roots together, or beside a peer of an earlier release.

## Tests

`root_cannot_take_entries_back_by_putting_back_the_store_too`.

## Cost

An optional field of 35 bytes in each pulse, and 80 in each `cut` entry. A restored or replaced server is `unexplained` at the next audit, even if the archive never had its lost entries.

## The test of what is open

`root_cannot_take_back_an_entry_that_the_peer_has_not_heard_of` is expected to fail.
