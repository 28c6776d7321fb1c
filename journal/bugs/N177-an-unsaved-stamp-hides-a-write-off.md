# N177: A stamp that never became durable hides a write-off, and a later loss goes unreported

Status: fixed
Found by: the simulator, in the story that is now `a-disk-fails-under-a-write-beyond-what-is-given-up`.

## How it showed

a made two mirrored sales, and b's whole machine was restored to a backup that had only the first. a's disk failed just as a began to write alone. An operator accepted the loss of the second sale on b. Then a got an empty disk, and b was restored to a backup from before both sales. The first sale was gone, and no loss was reported, though a's memo had survived and nobody had given that sale up.

## Cause

A node whose stamp has been given up watches the peer's volume instead ([N102](N102-a-write-off-covers-too-much.md)). `watch_what_is_left` asked that only of the latest stamp. That one named the lone write, whose commit had failed, so nobody had given it up. But with its disk out a node tells and saves the last durable stamp, which had been given up. So nothing watched the first sale.

## Fix

`watch_what_is_left` in `versions/losses.rs` asks it of both stamps. Nothing changes while the disk is in.

## Tests

The story `a-disk-fails-under-a-write-beyond-what-is-given-up` fails without the fix.

## Cost

That of N102, in this case too: if the peer's volume goes as well, its writes in flight count as lost.
