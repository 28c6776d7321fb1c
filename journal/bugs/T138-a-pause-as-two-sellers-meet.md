# T138: The earlier seller stops if a daemon pauses as the two meet

Status: fixed
Found by: the service's schedules, seed 2000003014090.

## How it showed

A daemon paused just as two sellers met. When it woke, the one that had served for longer stopped.

## Cause

The node kept the service's last note, and sent it by itself at each meeting. So the bid from before the pause reached the peer on a new link. A real daemon polls the service before that link is up, so this bid was seen only in the simulator. Nothing but that order of turns kept it back.

## Fix

A note belongs to one session. The node keeps none for the next, and the service sends one once it has seen that.

Polling more often in the model would have hidden the seed, and left the rule resting on the order of turns.

## Test

`the_later_seller_stops_although_a_daemon_pauses_as_the_two_meet`.

## Cost

The note is encoded at every poll, ten times a second.
