# N22: Just after a cut, a node says `connected` and reads old data

Status: open
Found by: the list of promises of fd06d48, as its limit X4.

## How it showed

One node hears that the link has gone, and acknowledges a write alone. The other has not heard, says `connected`, and reads the block as it was. That lasts for up to the link timeout after the last byte that reaches it.

## Cause

A node writes alone within 0.2 s of a reset, or as soon as it finds the link silent, and does not wait until its peer must have noticed too.

## What is left

A lease that the writer waits out would end it, at the price of 0.7 s more at each lost peer. The other node would still read the same old data, as `separated`, which promise 2 asks for. It has not been tried.
`a_node_that_says_connected_has_every_acknowledged_write` is expected to fail.

For the README: For up to 0.7 s after a cut, or longer behind a slow link, a node can still say `connected` and read without the other node's newest writes. Read on the node that writes.
