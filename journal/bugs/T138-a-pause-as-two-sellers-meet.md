# T138: The earlier seller stops if a daemon pauses as the two meet

Status: open
Found by: the service's schedules, seed 2000003014090.

## How it showed

A daemon paused just as two sellers met. When it woke, the one that had served for longer stopped.

## Cause

Not traced. It looks like the old note of [T76a](T76a-a-woken-sellers-old-note.md). It has not been tried on real daemons, and may be the model's doing.

## Fix

None has been tried.

## Test

`the_later_seller_stops_although_a_daemon_pauses_as_the_two_meet` is expected to fail.
