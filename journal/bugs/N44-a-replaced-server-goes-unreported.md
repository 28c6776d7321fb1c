# N44: The loss of a replaced server goes unreported in five more ways

Status: fixed
Found by: an independent tester of the operator's tools.

## How it showed

As in [N10](N10-a-restored-server-beside-a-node-that-was-down.md), b was down, a sold 500 tickets alone, and server a was then restored from a backup or made anew. No loss of a's was reported, and health could be OK, in each of these cases:

1. The link failed in their first meeting.
2. a's disk was out at that meeting.
3. The backup was from a time at which the pair was diverged.
4. The same, and a's version had since lost the decision and been released.
5. The same meeting found a small loss of b's own.

## Cause

b acted only at the verdict, by which time a could have taken b's stamp and so ended the evidence. It did not look at all while a disk was out. It went only by the common version, and not by its replica of a.
It took a's stamp for an explanation if b itself had written that off. And it took any new loss as the account of what had gone with the machine.

## Fix

`versions/machines.rs` has the rule. A machine has gone back if its memo and its disk know nothing of a write that it is known to have had, in the common version or in the peer's replica.
Only what the machine itself lists as lost or given up explains that. The peer judges by the hello, whatever the state of the disks, records the loss, and meets again, so the loss is durable before the machine hears its standing.
Only a new loss of that node's, of unknown size, stands for it.

The same tester then found that one restore silenced the report of the next, if no write was mirrored between them, since the finding had the same name. That name now includes the time at which the pair was last level.

## Tests

In the simulator's `losses.rs`: `a_restored_server_is_a_loss_wherever_the_first_meeting_is_cut_short`, `a_restored_server_whose_disk_is_out_at_the_first_meeting_is_a_loss`, `a_restored_server_whose_backup_was_taken_during_a_divergence_is_a_loss` and
`a_small_loss_of_the_other_node_does_not_hide_that_of_a_replaced_server`; for the second restore, `a_restore_that_cost_nothing_does_not_explain_the_next`. Each fails without the fix. The tester's cases, with real processes, now all report the loss on both nodes.

## Cost

Such a meeting is held twice. If both nodes were down, and a data disk was replaced just as an unanswered write had reached the peer's replica, a loss of unknown size may be reported although no acknowledged write has gone.

## Attempts that failed

At first any loss that the peer listed explained a write that was older. A loss from long ago can be the deeper one, so only those that are news count.
