# N49: A node that had no link when it was paused does not look for its peer

Status: fixed
Found by: an independent tester of the clients, and one of the operator's tools.

## How it showed

One node was restarted, and the other was paused while it was away. The first came back and sold. The second woke beside it, answered a read with the old data, and acknowledged a write alone, so that the pair diverged.
The leader of a resync did the same if it was paused just as its follower switched.

## Cause

The search for the peer began in `lose_link`, which does nothing without a link. It was also left out for any node with marks. But a leader keeps its marks until it hears of the switch, and by then the follower may have gone on from them.

## Fix

`set_clock` begins the search after every gap longer than the link timeout. The one exception is now exact: a node that has written since its last session ended (`has_written_apart`). Its peer lacks that write, so a meeting can bring it nothing newer.

## Tests

`a_node_that_had_no_link_when_it_was_paused_looks_for_its_peer` and `a_paused_leader_that_has_not_heard_of_its_followers_switch_looks_for_its_peer` in the simulator. Both were seen to fail without the fix.
`a_node_that_has_sold_since_the_cut_has_nothing_to_wait_for_when_it_wakes` holds the exception. Both original cases now read the new data, and the pair stays connected.

## Changed tests

The oracle's rule that a node which starts beside its peer answers nothing before they have met now also holds for one that wakes, for all that it was asked since its pause began.
It leaves out a node that may have written alone since its last link.
The rule used to end once `status` showed a verdict's rule. It now ends at the notice of that verdict, which is the same turn, because a node that wakes still shows its last one. So it is stricter.

## Cost

A separated node that has not written since the cut holds its clients' requests for up to 2 s after each pause of over the link timeout, as a linked one always did. No format or message changes.
