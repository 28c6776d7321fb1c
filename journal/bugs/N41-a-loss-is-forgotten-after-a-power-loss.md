# N41: a restored machine's loss is written off unasked

Status: fixed
Found by: the simulator (28005945 `--restores`), as part of N36.

## How it showed

A whole machine was rolled back while its peer was down. The peer reported the loss, both nodes showed it, and the peer lost power before its own record was durable. At the next meeting the loss vanished from both, with no `accept`.

## Cause

A node that finds its peer's machine restored says nothing if the peer lists a loss that is new to it, since the peer has then found out by itself. Here that loss was the very one that this node had told it of, and had forgotten.

## Fix

Only a loss that names writes counts as one that the peer has found by itself (`restored_machine`). The loss of a machine or of a copy does not.

## Tests

The story `a-loss-is-forgotten-after-a-power-loss` failed with 41 of its 64 seeds without the fix. With it none fails, nor does any of 4,000 neighbours.

## Cost

None.
