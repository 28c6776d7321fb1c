# N6: after `promote --force` of a partial replica, a loss of 17,783 sales is shown as 1 block

Status: fixed
Found by: an independent tester of the operator's tools.

## How it showed

A new disk was being filled when its source died. After `promote --force`, `status`, `accept` and the audit log gave what was missing as 1 block.

## Cause

The count came from the replica, which `promote` sets aside. What was left was the peer's count at its hello, when it did not yet know that this disk was empty.

## Fix

The memo takes over the replica's count before the replica goes. A disk that lacks the version from which the peer counts takes all the peer's data as missing. The loss itself is of unknown size (R1).

## Tests

`a_new_disk_knows_how_much_it_lacks_also_after_its_replica_is_promoted` was seen to fail without the fix. The original case passes.

## Cost

A new field in the hello.
