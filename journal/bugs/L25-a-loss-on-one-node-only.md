# L25: a loss is shown, or cleared, on one node only

Status: fixed
Found by: the review of fd06d48.

## How it showed

A new server never showed or logged the loss of its predecessor's writes, and refused `accept`. After a source lost its disk in a resync, `accept` on one node left the other critical.

## Cause

Each node found a loss from its own memo, and named it by the writes that it had heard of. Only write-offs crossed the link, and they were matched by generation.

## Fix

A session tells the peer of every open loss, and the peer shows and logs those that it lacks (`versions/accepting.rs`). So both have the same losses under the same names, and an `accept` gives up exactly those.
A loss that was found and accepted without the link reaches the other node's log at the next meeting.

## Tests

In the simulator: `a_new_server_shows_and_logs_the_loss_of_the_old_one_and_accept_on_either_ends_it`, `a_loss_that_was_accepted_without_the_link_reaches_the_other_nodes_log` and the story `one-loss-under-two-names`. All were seen to fail without the fix.
`accepting_a_loss_on_the_survivor_clears_it_on_a_writer_that_remembers_less` and `accepting_a_loss_on_a_writer_that_remembers_less_clears_it_on_the_survivor` hold the two directions. They were not seen to fail here, since R1 already gives both nodes one name for that loss.
Every schedule now ends with a check that both nodes report a loss, or neither. Both original cases pass. The database drill's rounds that first showed it were not replayed.

## Cost

A new message, and new fields in the hello and the memo. A loss that only the other node knew of during a cut is not covered by an `accept` in that cut, and needs another.

## Attempts that failed

To let an accepted write stand for all earlier ones worked in one direction only, and gave up writes that the operator had not been shown. It was taken out.
