# L20: Writes that a short hang held up land on the peer's newer ones

Status: fixed
Found by: the review of fd06d48.

## How it showed

A disk hung during a cut that only the peer noticed. The writes that it held up were then forwarded like fresh ones, and replaced what the peer had acknowledged alone, in 30 of 30 rounds.

## Cause

Only a pause, or a hang of 5 s, made a write late.

## Fix

A disk that has stalled for half the link timeout makes the writes before it late (`Timers::stalled_at`). That is the same threshold as for a pause, since the peer counts from the last that it heard.

## Tests

`a_write_that_a_short_hang_held_up_does_not_land_on_the_peers` and `a_slow_sync_does_not_make_a_cut_last_longer` in the simulator.
The first fails on fd06d48. The original case now shows the bug in 0 of 10 rounds.

## Cost

Such a write fails with EIO if the peer has written one of its blocks alone.

## Attempts that failed

Setting `woke_at` did the same, but that also means "was paused", so a sync of 0.6 s in a cut stopped sales for 2.6 s.
