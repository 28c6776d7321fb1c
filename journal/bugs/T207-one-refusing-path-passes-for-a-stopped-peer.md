# T207: One refusing path passes for a stopped peer

Status: fixed
Found by: an independent test of the fix for T55.

## How it showed

With one silent path and one that refused, a stopped standby exported old data, if the refusing one was listed last.

## Cause

Only the last address's error was kept.

## Why the checks missed it

Their stopped nodes had one path.

## Fix

A refusal counts only if every address refuses.

## Test

`a_refusal_counts_only_if_every_address_refuses`.

## Cost

With a path down and both nodes stopped, a cold backup needs `--salvage`.
