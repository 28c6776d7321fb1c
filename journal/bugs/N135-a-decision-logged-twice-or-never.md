# N135: A resolve or release is logged twice, or never, if the power fails and a data disk then goes

Status: open
Found by: the independent check of the promises.

It is fixed for a power loss that comes after the command has said done on a sound pair, and for most commands that are cut short. Exit status 0 alone does not prove that both logs have the entry. What remains is at the end.

## How it showed

`release` or `resolve` exited 0, and the power failed within a millisecond. One node came back with a new or older data disk. In about one try in 40 its log got the entry twice, or never (O24, O25).

## Cause

The store commits first, and then the memo and the log are saved independently. The memo decides whether a decision that the peer repeats is news. So a log that was ahead of the memo got the entry again, and one that was behind never got it.
The answer waited only for the log of the node that was asked ([N100](N100-a-decision-before-its-entry.md)).

## Fix

Once the decision is made, the daemon also waits for its own memo, and asks the peer to answer when its memo and its log have all decisions (`session/recording.rs`). Only then is the command answered.
The decision's own messages could not be held back for this, since the loser's writes wait for them.

## Tests

`hangs::nor_is_a_resolve_or_release_answered_before_the_other_nodes_log_has_it` fails without the fix.
`audit_log::a_release_that_is_reported_as_done_is_in_both_logs_once_though_a_disk_then_goes` holds back each memo and the logs in turn.

## Cost

Protocol 16 has two more messages. A resolve or release takes one more round trip and one more save of each memo, or up to 12 s more if the other node's log has just hung. No write waits for a log.

## The second fix, for a command that is cut short

No order of the two saves cures that alone: the memo first loses the entry, and the log first doubles it. So the memo now carries each resolve and release that the log lacks, and for a release the log waits for that memo (`versions/audit.rs`).
A start puts them back into the outbox, and the log skips any that it has past the store's anchor. A store with a later anchor than the memo's is believed instead.

`audit_log::a_release_that_is_cut_short_is_in_both_logs_though_a_disk_then_goes` and `a_decision_that_is_cut_short_is_in_both_logs_once_whichever_record_is_slow` fail without it.

The memo has format 5 for this, together with [N132](N132-an-accepted-old-disk-passes-for-a-restored-server.md). A release reaches the log one save of the memo later, and the memo is saved once more after either entry.

## What remains

For a release, the log stops waiting once the memo is late, after half a second. If the power then fails before the memo is saved, and the data disk goes too, the entry is logged twice. `audit_log::a_release_is_logged_once_though_the_memo_is_late_and_a_disk_then_goes` is expected to fail.
To wait for ever would cure that, but a memo that has failed would then stop the whole log, and all its later entries would go with the data disk. A cure without that cost would have the log's writer know a decision by its id, which an entry for a resolve does not have. That has not been tried.

The log does not wait for the memo with a resolve. That was tried, and lost the entry on either node if the memo was slow, since the loser is never told again, and the winner only until the loser has heard that it knows.
So a resolve's entry is still lost if the power fails before either the log or the memo has it, and the data disk goes. The winner's can be doubled if only its log has it, and the loser tells it again. No test shows that doubling.

The loss is not rare in that window. An independent tester hit 30 resolves with a power loss that also cost a data disk, and 5 of them lost their entry. In two of those the command had exited 0.
There it was the other node that lost power: the wait for its records ends with the link, and the command then says done, since the decision stands.
`audit_log::a_resolve_that_is_reported_as_done_is_in_the_log_of_a_peer_that_lost_power_and_its_disk` is expected to fail.

An entry that the memo carries can be dropped too, with no power loss. The node's log cannot be written, a release exits 0, and the data disk is then restored from a backup.
The log never gets the entry if the node was first started on an empty disk, or if the log had been retired since the backup. The other node's log has it. The tester saw both with a release; a resolve goes through the same code.
`Outbox::take_from_memo` believes a store whose anchor counts more entries than the memo's `after_entries`. But that count goes back: an empty disk's anchor is 0, and a new log counts from 1.
`audit::so_it_does_if_an_empty_disk_was_tried_first` is expected to fail. No test shows the retired log.
No fix has been tried. To keep the larger count while the same deeds are carried should cure the empty disk, but counts of two logs would still be compared. For the retired log, the memo and the anchor must say which log they count, which changes their formats.

The memo has room for 8 such entries. If more are waiting for the log, the later ones still go with the data disk.
