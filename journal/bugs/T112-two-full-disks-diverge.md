# T112: Two full disks diverge over unanswered writes

Status: open
Found by: fresh schedules, as seed 8001201420243 `--lasting`.

## How it shows

Both disks are full, both nodes have writes in flight, and the link is cut for a moment. One node's disk refuses a commit, so it serves through its peer, and is outdated. When its disk has room again, the pair diverges. That node fails its three open writes, serves nothing until a `resolve`, and then closes its connections although it has won. Nothing is lost.

## Cause

As far as the trace shows, the node had begun to make two of those writes alone before its disk refused them, and they count as its own once the disk takes them. The oracle objects only to the closing, since it lets an unanswered write count on either side.

## Fix

None has been tried. Like K43, it seems to need a node to disown a generation that its disk may hold.

## Test

The story `two-full-disks-diverge-over-unanswered-writes`, with a `known` line. It shows this with 2 of its 64 seeds.
