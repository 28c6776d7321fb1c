# Q218: A restore that the memo's times do not show lets a guest back

Status: fixed, but for a limit
Found by: an independent tester.

## How it showed

A guest with a ticket sells in a cut, and its node is restored to earlier in that cut. The system disk comes from an image and `data/` from files, or the clock is behind the last meeting.
Health says `WRITES_MAY_BE_LOST`, but the guest reads old data and writes on.

## Cause

[Q5](Q05-a-restored-node-lets-a-guest-back.md)'s fix fenced only if the memo looked like a copy, and that rests on file times.

## Fix

A node also fences if the store's files are copies. That is when its peer reports a possible loss, too.

Q5's first form did the same, and was narrowed because it fenced a guest after a plain move of the data. But that move leaves the same bytes as this restore:
copied data beside a memo that looks original. One of the two must be judged wrongly, and a stale cache can ruin a file system.

**Cost:** a client that waits through a move of the data must be started again.

## What is left

If both disks come from images, or the memo comes from an image or has a clock that is behind beside an empty data disk, nothing shows the restore unless the peer has heard of later writes.

Two runs show that no fix is possible for images. In both, a guest with a ticket sells in a cut, and both disks are imaged.

1. The server loses power at that moment, and starts again.
2. The guest sells on, and the server is then started from the images.

The disks are the same to the last inode, the peer has heard nothing, and the guest sends only its ticket, since NBD carries nothing else. The first guest must be let in, as a ticket outlasts a restart. So the second is.
A server that is restored with its memory looks likewise like one that was paused. To void each ticket at a start in a cut would stop an unstaffed depot at its first power loss, and would not help with that.

## Tests

`copied_data_beside_an_image_of_the_memos_disk_lets_no_client_back`. `a_server_that_is_restored_from_images_in_a_cut_lets_no_client_back` is expected to fail.
