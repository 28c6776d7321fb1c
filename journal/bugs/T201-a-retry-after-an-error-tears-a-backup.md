# T201: A tool that tries again after a read error gets a torn backup

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

nbdkit's retry filter read `NAME@now`. When its reads failed, it disconnected, connected again, and went on in a later moment. `nbdcopy` exited 0.

## Cause

`NBD_CMD_DISC` passed for a finished backup.

## Why the checks missed it

They broke only connections, and never reads.

## Fix

A connection that was given an error has not finished its backup.

## Test

`a_tool_that_disconnects_after_an_error_gets_no_later_moment`.

## Cost

That process or address gets no backup of that name for two minutes.
