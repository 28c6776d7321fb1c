# K48: `accept` closes clients twice, and reads fail after it or a restore

Status: fixed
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

## After a restart

The memo then names a generation that the disk has never heard of, so the write in doubt still goes into the watermark, and the next meeting closed all clients again. Seed 1000009600439 `--lasting` was this, with a full disk.
Taking the write out of the watermark at that meeting was tried, and left out: a hello has given the old one by then.

The watermark is now left alone. A follower closes all its clients only if the peer lacks a write of it that no meeting has found to be unanswered. A client that has read such a write is still closed.
`a-client-is-closed-after-a-failed-disk-and-an-accept` and `a-client-is-closed-after-a-full-disk-and-an-accept` failed with 34 and 25 of their 64 seeds, and now fail with none.
