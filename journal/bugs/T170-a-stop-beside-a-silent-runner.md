# T170: A stop is confirmed while the seller's runner is not heard

Status: fixed
Found by: reading for other ways to [T79](T79-a-stop-beside-a-kept-device.md), and an independent test on two guests.

## How it showed

`service stop` succeeded and the service sold on. The seller's daemon had just started, or its runner stood still.

## Cause

A runner that is not connected counted as idle. The model's runner was always connected.

## Fix

A request is not confirmed while a fresh report [is awaited](T76a-a-woken-sellers-old-note.md). After that, a stop is refused while something holds the volume on a node that has no runner.

## Test

`a_stop_is_not_confirmed_while_the_sellers_runner_is_silent`, `a_stop_just_after_the_sellers_restart`.

## Cost

A stop is also refused beside a mount by hand on such a node. The refusal names the holder.
