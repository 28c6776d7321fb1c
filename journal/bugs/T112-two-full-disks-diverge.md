# T112: Two full disks diverge over unanswered writes

Status: fixed
Found by: fresh schedules, as seed 8001201420243 `--lasting`.

## How it shows

Both disks are full, both nodes have writes in flight, and the link is cut for a moment. One node's disk refuses a commit, so it serves through its peer, and is outdated. When its disk has room again, the pair diverges. That node fails its three open writes, serves nothing until a `resolve`, and then closes its connections although it has won. Nothing is lost.

## Cause

The other node had begun a replica, whose history named those writes in flight. It gave that up for room, and from then on watched for all of its writes, as if they had been acknowledged. A node that hears its writes missed takes itself for a backup, and counts them as written.
The first guess, that they had been made alone, was wrong. The oracle objects only to the closing, since it lets an unanswered write count on either side.

## Fix

A replica leaves no watch if all that it adds to the volume was found in flight.

## Test

The story `two-full-disks-diverge-over-unanswered-writes`. Without the fix, 5 of its 64 seeds diverge and 2 fail. With it, none does.

## Cost

None.
