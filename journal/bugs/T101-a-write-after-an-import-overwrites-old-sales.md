# T101: After an import, the peer's clients overwrite its only instance of the old sales

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

On a shared volume, a client wrote on `b` while that fetched an import. `a`'s disk died, and the old data of those blocks was
nowhere. With no fault, a needless copy was left, of a mixture.

## Cause

A write through the peer also goes into the old volume (G21). T2's fix kept that volume only at the switch.

## Why the checks missed it

Nobody wrote on the follower in T2's test, and the oracle knows nothing of imports.

## Fix

Before the first such write, a branch keeps the old volume. It stands in for the import's copy if it is that very version, and
is a copy of its own if not. Doing so at the meeting would give every import beside a node that is behind a further copy.

## Test

`a_write_into_an_import_that_is_being_fetched_overwrites_no_only_instance_of_an_old_sale` failed before.

## Cost

A further copy, if the node was behind and its clients write during the fetch. Its map has only what that node wrote.
