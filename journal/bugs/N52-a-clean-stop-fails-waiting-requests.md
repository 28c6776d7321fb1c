# N52: A clean stop answers waiting requests with EIO

Status: fixed
Found by: an independent tester of the clients.

## How it showed

Both daemons were restarted within 50 ms of each other, under a QEMU with `reconnect-delay`. QEMU got an I/O error in 5 of 5 runs. After SIGKILL it went on.

## Cause

A node that is stopping fails whatever would have to wait for its peer, and the daemon sent that error to the client. QEMU asks again only for what is unanswered when its connection closes.

## Fix

Once it is stopping, the daemon sends no reply for a request that the node calls unavailable. The connection closes when its other requests have been answered.

## Tests

`a_clean_stop_leaves_the_requests_that_wait_unanswered`, with real processes. It was seen to fail without the fix. In the original case QEMU now goes on.

## Cost

None. A client that does not reconnect sees its connection close, as it did a moment after the error.
