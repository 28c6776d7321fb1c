# T28a: A move whose target drops out restarts the seller for ever

Status: fixed
Found by: the installed scenario `halt_in_a_start`, at its first run.

## How it showed

The target's runner was stopped during a move. The old seller started, was stopped for the move, and started again, until the test gave up.

## Cause

The target was checked only when the move was asked for. Each start and stop counted as headway, so the request never ended. In the schedules a runner ended only with its daemon, which ends the request too.

## Fix

A move fails as soon as the other node starts in place of its target.

## Test

`a_move_fails_once_its_target_cannot_start_any_more`. The judge counts the stops that each request causes.

## Cost

None.
