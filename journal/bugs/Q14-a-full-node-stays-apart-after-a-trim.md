# Q14: A full node stays apart after the volume has been trimmed

Status: fixed
Found by: an independent tester.

## How it showed

The node that was behind had room for 23 MiB, and the other's volume held 3 MiB. A minute later it still said `DISK_FULL`.

## Cause

The trim called for one more try. That was judged by the leader's used space, which falls only once the sweep has come by. Nothing called for another.

## Fix

After many trims, a leader bounds the fetch by the data in its volume. And a full follower tries again every `peer_search` for as long as all that the leader holds would fit. **Cost:** a meeting for each try.

## Test

`a_full_follower_rejoins_once_all_that_the_leader_holds_would_fit`.
