# T171: An ending daemon makes its sockets again

Status: fixed
Found by: `a_journal_that_is_not_reading`, which failed once under load.

## How it showed

The control socket's file was still there a minute after a clean stop.

## Cause

The daemon removed its sockets' files, but the threads that renew a removed one ran on. They look once a second, and the process waits up to 2 s for its log's reader. The test nearly always saw the moment between the two.

## Fix

Those threads are ended before the files are removed.

## Test

`a_daemon_that_is_slow_to_end`.

## Cost

A stop waits for a renewal that is under way.
