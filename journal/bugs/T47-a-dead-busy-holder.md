# T47: A remote holder whose host dies while busy keeps the hold for 16 minutes

Status: fixed
Found by: an independent test of the clients.

## How it showed

The other node refused every writer for 969 s. An idle holder's hold ends after 90 s.

## Cause

Only keepalive watched the connection, and that does not run while a reply is unacknowledged.

## Why the checks missed it

Their dead clients were idle, or had a write that something waited for.

## Fix

Once a second the daemon asks the kernel whether a repeated packet or a window probe is unanswered. After a minute of that it closes the client.

## What else was tried

`TCP_USER_TIMEOUT` was rejected, since it also closes a paused client whose window is shut.

## Test

`the_connection_of_a_host_that_dies_with_a_reply_on_its_way_ends_in_a_minute`.

## Cost

A busy client no longer outlasts a cut of over a minute, as an idle one never did.
