# Q69: A distant client cannot list the exports, and a worker that names itself is refused

Status: the first is fixed, and the second is open
Found by: an independent tester.

## How it showed

With 64 snapshots and a round trip of 80 ms, `nbdinfo --list` was closed as stalled. A holder's forked worker was refused once it had changed its name.

## Cause

A handshake had 10 s in all. And a fork counts as its parent's program only if it has its name, since the parent may only have adopted it.

## Fix

The 10 s now count from the last option, unless the client has yet to start TLS or is a stranger on loopback. **Cost:** an admitted client can stay in its handshake for 4,096 options. A new connection still displaces it from a full node.

For the worker, comparing where code and stack begin was weighed. `/proc` hides that, and the executable, from a daemon that is not root, so it would not help the packaged one.
Sessions and process groups are visible, but an adopter can share them, and a second program would then get in. A ticket avoids the refusal.

## Test

`a_handshake_may_take_long_while_the_client_goes_on_asking` failed before. `a_holders_worker_that_names_itself_opens_the_volume` is an expected failure.
