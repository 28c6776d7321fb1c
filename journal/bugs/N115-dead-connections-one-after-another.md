# N115: The dead connections of one host are waited for one after another

Status: fixed
Found by: an independent tester of the fix of [N97](N97-a-dead-tcp-client-passes-for-alive.md), which caused it.

## How it showed

Eight TCP connections each wrote one block during a short pause, and their host died. Another client wrote that block too. Sales to other blocks then waited for 6 to 8 s, and once a node left its peer as too slow. Nothing was lost.

## Cause

The first dead write kept its place, and the second stood behind it unjudged. So each client was asked only when the one before had been closed.

## Fix

Once writes have been held up for 100 ms, the daemon asks every TCP client that has an unanswered write (`Client::ask_ahead`). If that client's write comes to hold up others, and it has still not answered, its 1.5 s count from that question.

## Tests

`the_dead_connections_of_one_host_are_waited_for_together` has real processes, and waits for 21 s without the fix. In the original case, sales now wait for at most 1.4 s.

## Cost

The question can take the first of the four bytes that go ahead of a reply. It never takes a later one, so a client that acknowledges that byte and dies afterwards is still waited for by itself.
