# N132: An old disk that is accepted in a divergence passes for a restored server

Status: fixed
Found by: an independent tester of the fix of N112.

## How it showed

Node b's data disk was restored, and the pair was diverged. Node a went down, and the operator ran `accept` on b, which also ended a loss. When a returned, both reported a loss of b's again, although nothing more had gone. A second `accept` ends it.

## Cause

It is a new finding, and needs no open loss. b's volume lacks writes that the two once had. Until the `accept`, b's stamp names them, which shows that its memo has not gone back. The `accept` sets the stamp anew, and gives up none of those writes, since b's replica has them.
So b's hello no longer explains why it lacks them, and a, which has been down, takes it for a restored machine ([N10](N10-a-restored-server-beside-a-node-that-was-down.md)).

## Fix

The memo keeps the stamp that an `accept` has replaced, and the hello shows it (`Kept::replaced`). The peer counts it among what the machine knows, as it did while that was the stamp. Nothing is given up or struck off, so a later restore to another backup is judged afresh.

A backup from just after the `accept` has that stamp too. So the stamp comes with the number that the peer's memo had at their last meeting, and counts only if that meeting came after the pair was last level (`Kept::level_number`). Both numbers are the peer's own, so no two clocks are compared.

One run that the needless alarm covered by chance now passes: b is backed up after the `accept`, sells, and is rolled back with its memo, all before the two are level again and unheard by a. That leaves the same bytes on every disk as the run above, which needs no alarm. It is the limit that docs/guarantees.md gives for a whole machine that is rolled back.

It also passes after the two are level again, if b won the resolve: b then sells unheard by a, and is rolled back to that backup. The backup has all of the volume that the two went on with, so the same limit applies. If a won, the rollback is found.

## Tests

`an_old_disk_that_is_accepted_in_a_divergence_does_not_pass_for_a_restored_server` fails without the fix. It now also restarts both nodes, and lets them meet twice.
`a_server_that_is_restored_to_just_after_such_an_accept_is_still_found` holds the alarm that must stay. In it a wins the resolve; with b as the winner, no loss is reported.

## Cost

The memo has format 5, together with [N135](N135-a-decision-logged-twice-or-never.md). Formats 2 to 4 still open (`a_memo_of_format_4_is_still_read`), and older releases refuse format 5 untouched. The hello of protocol 16 has one more field.

## Rules that were not built

Each would trade this needless alarm for a silent loss.

- If a replica counted as an explanation, a machine that is rolled back to the middle of a resync would pass.
- If a struck the finding off at the first meeting, a real restore of b's whole machine after that would pass.
- If the `accept` gave those writes up, their real loss would pass, as in [N121](N121-accept-writes-off-what-came-back.md).
