# N16: `resolve --withdraw` on the other node says "Withdrawn", and the resolve takes effect all the same

Status: fixed
Found by: an independent tester, while trying to break the fix of L10.

## How it showed

The link dropped packets for half a second. A `resolve` on one node was waiting, and `--withdraw` on the other said that none was. Seconds later the volume was switched.

## Cause

A node that knew of no decision answered at once, although the message that begins one could be on its way.

## Fix

A withdrawal always asks the peer (`Recall`), which withdraws whatever it has, and answers once it is at rest. The answer comes behind any message that begins a decision.

## Tests

`a_withdrawal_on_the_other_node_catches_a_resolve_that_is_still_on_its_way`, which fails without the fix. The original case passes.

## Cost

Protocol 13 has two more messages, and a withdrawal takes a round trip.
