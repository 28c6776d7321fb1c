# N121: `accept` also writes off the sales that have come back

Status: fixed
Found by: an independent tester of the fix of N112.

## How it showed

A rebuilt server was reported as a loss. Its backup brought 50 of the sales back, and the operator accepted the loss of the rest. Before the other node had fetched those 50, their disk was replaced. They were gone, and no new loss was reported.
The accepted loss's time did cover them, and health warned of an unreadable copy.

## Cause

Since [N112](N112-a-newer-backup-ends-a-servers-loss.md), such a loss stays open when its writes come back, and still names them. `accept` gives up all that it names, and only the next meeting takes that back.
N112's fix stays, since its bug needed no `accept` and no second fault.

## Fix

An open loss names only the writes that are still gone. Those that have come back are taken out of it, at a meeting and when an operator accepts a disk that has them, and are watched like those of a loss that has ended (`find_lost_writes` in `versions/accepting.rs`).

## Tests

`sales_that_came_back_before_such_a_loss_was_accepted_can_be_lost_anew` was the expected failure, and now passes with the `accept` on either node. `sales_that_came_back_and_were_accepted_without_the_link_can_be_lost_anew` covers an `accept` before any meeting. Both fail without the fix, and the original case passes.
The simulator found it too, where the disk breaks under the `accept`: the story `accept-on-a-backup-whose-disk-breaks` fails at 4758c70.

## Cost

If such sales go again before the `accept`, there is a second loss beside the first. One `accept` ends both.
