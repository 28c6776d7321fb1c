# H15: SIGHUP ends the daemon, and systemd leaves it down

Status: fixed
Found by: the review of fd06d48.

## How it showed

The daemon ended without a word. `Restart=on-failure` counts that signal as a clean exit.

## Cause

Only SIGTERM and SIGINT were handled.

## Fix

`serve` ignores SIGHUP.

## Tests

`starting::a_hang_up_does_not_end_the_daemon` fails on fd06d48. The original case passes.

## Cost

A daemon that was started by hand outlives its terminal.
