# N132: An old disk that is accepted in a divergence passes for a restored server

Status: open
Found by: an independent tester of the fix of N112.

## How it showed

Node b's data disk was restored, and the pair was diverged. Node a went down, and the operator ran `accept` on b, which also ended a loss. When a returned, both reported a loss of b's again, although nothing more had gone. A second `accept` ends it.

## Cause

It is a new finding, and needs no open loss. b's volume lacks writes that the two once had. Until the `accept`, b's stamp names them, which shows that its memo has not gone back. The `accept` sets the stamp anew, and gives up none of those writes, since b's replica has them.
So b's hello no longer explains why it lacks them, and a, which has been down, takes it for a restored machine ([N10](N10-a-restored-server-beside-a-node-that-was-down.md)).

## Tests

`an_old_disk_that_is_accepted_in_a_divergence_does_not_pass_for_a_restored_server` is expected to fail.

## What is left

Three rules were weighed and not built, since each would trade this needless alarm for a silent loss.

- If a replica counted as an explanation, a machine that is rolled back to the middle of a resync would pass.
- If a struck the finding off at the first meeting, a real restore of b's whole machine after that would pass.
- If the `accept` gave those writes up, their real loss would pass, as in [N121](N121-accept-writes-off-what-came-back.md).

A sound fix keeps the stamp that an `accept` has replaced in the memo, and shows it in the hello. That changes both formats.
