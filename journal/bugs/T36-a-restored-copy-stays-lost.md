# T36: A copy that a restore brings back stays lost (N473)

Status: fixed
Found by: the simulator, and then on real daemons.

## How it showed

A copy was lost, and a backup was restored whose volume is that copy. The loss stayed, the peer never fetched the copy, and `status` said that nothing was on one disk.

## Cause

The volume came to stand in for the copy only at a switch, in mid-session, and only a meeting ends a loss. A restored node that led never switched at all.

## Fix

At the meeting, a node branches its volume or whole replica for a copy with the same writes, if the peer cannot give that whole. The two then meet again.

An earlier attempt met again after the switch. It missed the leader, and needed a looser oracle.

## Tests

The stories `a-restored-volume-stands-in-for-a-lost-copy` and `a-restored-leaders-volume-is-a-lost-copy` failed with 64 and 19 of 64 seeds, and now with none. The original case passes.

## Cost

One more meeting.
