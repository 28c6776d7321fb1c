# N116: A live TCP client on a slow network is closed

Status: fixed
Found by: an independent tester of the fix of [N97](N97-a-dead-tcp-client-passes-for-alive.md), which caused it.

## How it showed

A client of the follower, behind 5 or 10 Mbit/s, kept large reads and writes queued, while the leader's clients wrote other blocks. It was closed within 24 s, in 3 of 3 runs. Nothing was lost.

## Cause

More than 4,096 writes passed while one of its own arrived, so that write needed proof whatever its blocks. The leader asked, which allows 1.5 s. The byte to be acknowledged lay behind megabytes of replies in the socket.

## Fix

A byte that has yet to leave the socket proves as much as a new one. So while a client is asked, the daemon looks up the next byte to be transmitted (`SIOCOUTQNSD`), and takes its acknowledgement as proof. That needs a round trip, however much the socket holds.

## Tests

`a_live_tcp_client_that_takes_its_replies_slowly_is_not_closed` has real processes, and fails without the fix. The original case closed nobody in three runs.

## Cost

One more system call in each turn, for each client that is being asked. A client whose TCP takes nothing new for 1.5 s while it is asked, as when it leaves its replies unread, still cannot be told from a dead one.
