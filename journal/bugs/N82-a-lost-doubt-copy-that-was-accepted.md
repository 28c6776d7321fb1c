# N82: The oracle wanted a lost copy to be reported again after its `accept`

Status: not a bug
Found by: the simulator, in fresh seeds. It was part of [N74](N74-needless-refusals.md).

## How it showed

A copy of writes in flight could not be read, after restores had taken its only instance (seeds 42503043, 58014638, 58026166 and 58029190 `--restores`, and 42808819 `--swarm`).

## Cause

In each of these runs the loss of that copy had been reported, and an operator had accepted it. Only later did a node list the copy's blocks as lost. The oracle demanded both at the same moment. No disk has those blocks, so no answer but an error is right.

## The changed test

The read may also fail if a loss with that copy's node and size was announced, and an `accept` followed on a node that had a loss. The copy must still be listed with lost blocks.

## Tests

The story `a-lost-doubt-copy-that-was-accepted` failed with the old oracle, and passes now.
