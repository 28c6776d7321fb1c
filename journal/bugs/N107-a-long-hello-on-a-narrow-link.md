# N107: A long history keeps the nodes from meeting over a narrow link

Status: fixed
Found by: reading the code for [N106](N106-a-generation-with-too-many-parents.md).

## How it showed

In the simulator, a pair with a long history stayed `separated` for good over a link that worked. With a full history and the default settings, that takes a link of less than about 30 kB/s.

## Cause

A hello carries the whole history, which is up to some 300 kB. A meeting was given up after twice `disk_timeout`, even while a hello was still arriving, and the next began with the same hello.

## Fix

A meeting gets a second more for each 4 kB of its messages, and is not given up in the middle of one. The limits on how long a client waits for a meeting have not changed.

## Tests

`a_long_history_does_not_keep_the_nodes_from_meeting_over_a_narrow_link` in the simulator was seen to fail without the fix.

## Cost

With two full histories, a peer that sends heartbeats but never ends the meeting is left after some 160 s, instead of 10, unless a client's wait ends it sooner.
