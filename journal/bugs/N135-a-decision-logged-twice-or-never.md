# N135: A resolve or release is logged twice, or never, if the power fails and a data disk then goes

Status: open
Found by: the independent check of the promises.

It is fixed for a command that has said done on a sound pair. What remains is at the end.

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

## What remains

The same two faults can still double or lose one node's entry if they come before the command is answered. So they can if the answer did not wait: the link failed at that moment, or that node's memo was late or its log behind.
`audit_log::a_release_that_is_cut_short_is_in_both_logs_though_a_disk_then_goes` is expected to fail.

No order of the two saves cures that: the memo first loses the entry, and the log first doubles it. The memo would have to carry the entries that the log lacks. That changes its format, and has not been tried.
