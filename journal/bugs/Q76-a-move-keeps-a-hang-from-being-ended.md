# Q76: A move keeps a hang from being ended

Status: fixed
Found by: an independent tester, on installed guests.

## How it shows

A move that came before the alarm waited for PostgreSQL's `TimeoutStopSec` of an hour. After a refused move, a hung database was never restarted.

## Cause

Nothing watched a stop. And each order dropped what the check had shown, even one that changed nothing.

## Fix

A stop kills units that have done no work for 60 s, or that take ten minutes. It gives up on processes that six kills do not end. A move that is refused at once only pauses the check.

## Test

`a_stop_is_over_after_a_minute_without_work`, `moves_that_are_refused_do_not_put_off`; installed, `moves_in_a_hang`.

## Cost

A unit that sleeps for a minute in its stop, or works for ten, is killed, whatever its `TimeoutStopSec=` is.
