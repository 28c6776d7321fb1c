# N135: A resolve or release is logged twice, or never, if the power fails and a data disk then goes

Status: fixed
Found by: the independent check of the promises.

## How it showed

`release` or `resolve` exited 0, and the power failed within a millisecond. One node came back with a new or older data disk. In about one try in 40 its log got the entry twice, or never (O24, O25).

## Cause

The store commits first, and then the memo and the log are saved independently. The memo decides whether a decision that the peer repeats is news. So a log that was ahead of the memo got the entry again, and one that was behind never got it.
The answer waited only for the log of the node that was asked ([N100](N100-a-decision-before-its-entry.md)).

## Fix

Once the decision is made, the daemon also waits for its own memo, and asks the peer to answer when its memo and its log have all decisions (`session/recording.rs`). Only then is the command answered.
The decision's own messages could not be held back for this, since the loser's writes wait for them.

## Tests

`hangs::no_resolve_or_release_is_answered_before_the_other_nodes_log_has_it` fails without the fix.
`audit_log::a_release_that_is_reported_as_done_is_in_both_logs_once_though_a_disk_then_goes` holds back each memo and the logs in turn.

## Cost

Protocol 16 has two more messages. A resolve or release takes one more round trip and one more save of each memo, or up to 12 s more if the other node's log has just hung. No write waits for a log.

## The second fix, for a command that is cut short

No order of the two saves cures that alone: the memo first loses the entry, and the log first doubles it. So the memo now carries each resolve and release that the log lacks, and for a release the log waits for that memo (`versions/audit.rs`).
A start puts them back into the outbox, and the log skips any that it has past the store's anchor. A store with a later anchor than the memo's is believed instead.

`audit_log::a_release_that_is_cut_short_is_in_both_logs_though_a_disk_then_goes` and `a_decision_that_is_cut_short_is_in_both_logs_once_whichever_record_is_slow` fail without it.

The memo has format 5 for this, together with [N132](N132-an-accepted-old-disk-passes-for-a-restored-server.md). A release reaches the log one save of the memo later, and the memo is saved once more after either entry.

## What those two left

The memo still decided what the log had had. A release was doubled once the memo was late. A resolve was lost if the power failed before either record had it: 5 of 30 tries, two of which had exited 0.
To make the log wait for the memo with a resolve lost the entry on either node. And a restore dropped an entry that the memo carried, if an empty disk had been tried first or the log had been retired.

## The third fix: the log decides

A node keeps each decision in its store until the peer says that its log has it, and repeats it in every session (`versions/decisions.rs`, `session/recording.rs`). A log takes a repeat only if it lacks that decision (`api/logged.rs`). The log's wait for the memo is deleted.

- A resolve is known by a random number, which its entry now has.
- A release has no number, since a hello names only the copy. The first form of this fix took one release for each copy. That was wrong: a copy can come back, and its second release then had no entry.
  So only a release that is `heard` of afterwards can be a repeat, and only if the copy has not been listed since.
- The two entries are new variants at the end of `Act`, so no format changes. What 0.1.0 left waiting is logged as 0.1.0 would have logged it, and is therefore recognised if the log has it already.
- The first form also read the whole log for each decision. The writer now remembers how far it has read, and checks that place by its hash.

These were expected to fail until then: `a_release_is_logged_once_though_the_memo_is_late_and_a_disk_then_goes`, `a_resolve_that_is_reported_as_done_is_in_the_log_of_a_peer_that_lost_power_and_its_disk`, and with real daemons `a_release_in_the_memo_outlasts_a_restore_if_an_empty_disk_was_tried_first`.
`decisions_that_an_earlier_release_left_waiting_reach_the_log_from_its_store_or_its_memo` starts a daemon on files that 0.1.0 wrote.

It costs two messages each way and one more commit for each decision, and nothing for a write. A log knows only itself, so one that is retired before the peer has had the answer shares that entry with the next.
With a log of 200,000 entries (44 MB, in memory) a run's first resolve took 0.14 s and the release after it 0.014 s, against about 0.02 s each with an empty log. Those are two runs of a debug build, on a busy machine.
