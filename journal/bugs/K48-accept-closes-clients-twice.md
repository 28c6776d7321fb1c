# K48: `accept` closes clients twice, and reads fail after it or a restore

Status: open in part
Found by: the simulator. [N74](N74-needless-refusals.md) listed the stories, most of them untraced.

## Causes

`accept` put the whole volume into the watermark, with any write in flight. If the node had made that write again through its peer, the volume seemed to go back at the next meeting, or the pair diverged. A diverged node then failed its reads when its disk broke.

And a node that read a new copy through its peer passed on "no such export", if the peer had yet to hear of that copy.

## Fix

A write in doubt stays out of the watermark if this process has seen it stay unanswered, or if the old watermark provably lacks it. On copied files or a restored machine, all still count.

The read of the copy now fails like that of any block which has not arrived.

## Tests

Nine stories have lost their `known` line, among them `a-guest-is-closed-twice-after-a-failed-disk`, `a-disk-breaks-after-an-accept` and `a-copy-is-not-found-after-a-restore`. Each failed with 2 to 62 of its 64 seeds, and now fails with none.
Seed 17000778001137 `--holds` had the same steps. Its story, `an-accept-after-a-disk-is-attached-again`, failed with 21 seeds before the last part of the fix.

## Cost

None is known.

## What is left

After a restart, the memo names a generation that the disk has never heard of. Nothing then shows that the write in doubt is no sale of a backup, so clients are still closed twice: `a-client-is-closed-after-a-failed-disk-and-an-accept`.
`experiments/lower-an-accepted-watermark.patch` takes the write out at the next meeting. The story then fails with 1 of 64 seeds, not 34. It was left out, since a hello has given the old watermark by then. The memo would have to keep that generation's parents, in a new format.
