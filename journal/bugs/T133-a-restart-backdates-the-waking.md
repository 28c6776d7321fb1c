# T133: A restart backdates a seller's waking

Status: fixed
Found by: an independent test of the service's fixes, on two guests.

## How it showed

A paused daemon woke a few seconds after a takeover, and was restarted. It did not make way, and at the meeting the other seller stopped.

## Cause

The saved time came from a report that had waited up to 10 s for the daemon. The model's reports were always fresh.

## Fix

Each later report corrects the saved time.

## Test

`a_restart_does_not_backdate`.

## Cost

A daemon that is killed before its second report still has the early time.
