# N7: an export of a replica gives an image of no single moment

Status: fixed
Found by: an independent tester of the operator's tools.

## How it showed

An export of a listed replica stood still while the link came back and went again. Its image had a later write of the peer's and lacked an earlier one, with exit 0. An idle NBD connection saw the same.

## Cause

A replica keeps its name across meetings. Reads fail while it is fed, but a reader that asked nothing in that time noticed nothing.

## Fix

The node counts the feeds that each listed replica has had (`Node::edition_of`). An export fails if the count has changed between its start and its end. A connection gets EIO for every request once it differs from the count at its opening.

## Tests

`a_replica_does_not_change_under_its_export_or_its_connection`, which fails with the binary of fd06d48. The original case passes.

## Cost

A flap ends such an export or connection even if the peer wrote nothing. Ordinary copies are not affected.
