# L7: a write between the hello and the verdict does not fence the other holder

Status: fixed
Found by: the review of fd06d48.

## How it showed

One node's holder wrote after that node's hello, and left. The other node judged its own holder by the hello, kept it, and that holder overwrote the sale.

## Cause

A node that has marks may write during a meeting, and nothing looked at the holder's cache again.

## Fix

A leader that would grant the hold at a verdict meets again instead if its volume has gained anything since its hello. A client that is away is fenced by the rule of [L4](L04-empty-under-a-holder.md) when those writes arrive.

## Tests

`a_write_between_the_hello_and_the_verdict_fences_the_other_nodes_holder`, which is the original case, with the holder away in every other seed. It was seen to fail without the fix.

## Cost

One more meeting in that case.
