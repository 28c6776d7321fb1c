# T28: A crash loop, or a move that hangs, leaves health OK

Status: fixed
Found by: an independent test of the installed service, on two guests.

## How it showed

With `RestartSec=5`, or a move to a node whose unit waited, nothing sold for minutes, and both nodes said OK. `move` and `stop` were refused.

## Cause

A unit that systemd was restarting never counted as failed. Any request hid `NOT_SERVING`, and the judge had that excuse too.

## Fix

Restarts that go on for 30 s are a failure, unless the unit is seen to end well. Counting each restart would stop a database for one crash of a helper.

A request hides the alarm for 30 s after the service was last seen to run. It never ends an alarm that has been raised, as it did in seed 1000002004032. Once the alarm is raised, a new command replaces it. A stop or a move calls off a start that is 20 s old. A start has no limit of its own, since a database's recovery that is ended begins again.

## Test

`a_crash_loop_is_a_failure`, `a_move_that_hangs`; installed, `crash_loop`, `halt_in_a_start`.

## Cost

A sound move that takes over 30 s is critical until it ends.
