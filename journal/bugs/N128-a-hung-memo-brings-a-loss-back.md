# N128: A memo that had hung made a node miss its reported loss again

Status: fixed
Found by: the simulator, among the neighbours of a story of [N74](N74-needless-refusals.md).

## How it showed

A node's disk was replaced while its memo's disk hung. Its lone sales were reported as lost, and it was filled from its peer. After a power loss it was outdated, and closed its clients at the next meeting.
If it had sold alone meanwhile, the pair refused to mirror, and the node served nothing until an operator acted. Nothing more was lost.

## Cause

The memo's copy still named the lost sales. A note of a later run takes over such writes, since its disk may have run on another machine and never heard of them. It did so even if it had itself reported them as lost.

## The fix

It no longer takes over the writes that its own open losses name (`or_newer` in `versions/memo.rs`). That was already so for accepted ones. The loss stays reported.
A disk that has found such a loss on another machine, and is old, is still held back by its own stamp, or as a restored machine.

## Tests

The stories `outdated-after-a-fill-beside-a-hung-memo`, which had a `known` line, and `a-sale-after-a-fill-beside-a-hung-memo` failed without the fix.

## Cost

None.
