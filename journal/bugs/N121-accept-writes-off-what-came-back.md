# N121: `accept` also writes off the sales that have come back

Status: open
Found by: an independent tester of the fix of N112.

## How it showed

A rebuilt server was reported as a loss. Its backup brought 50 of the sales back, and the operator accepted the loss of the rest. Before the other node had fetched those 50, their disk was replaced. They were gone, and no new loss was reported.
The accepted loss's time did cover them, and health warned of an unreadable copy.

## Cause

Since [N112](N112-a-newer-backup-ends-a-servers-loss.md), such a loss stays open when its writes come back, and still names them. `accept` gives up all that it names, and only the next meeting takes that back.
N112's fix stays, since its bug needed no `accept` and no second fault.

## Tests

`sales_that_came_back_before_such_a_loss_was_accepted_can_be_lost_anew` is expected to fail.

## What is left

No fix has been tried. `find_losses` could take the writes out of such a loss once they are on a disk, and watch them as it does those of a loss that has ended.

The same tester saw a loss reported a second time, after an `accept` on the restored node while its peer was down. That errs on the safe side, is older than N112, and has no test.
