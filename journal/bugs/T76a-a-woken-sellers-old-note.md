# T76a: A woken seller's old note ends the alarm for a moment

Status: fixed
Found by: seed 2000003013787 `--service`.

## Cause

A daemon that wakes sends the note from before its pause, until its runner has reported again.

## Fix

The node [keeps no note](T138-a-pause-as-two-sellers-meet.md) for the next session. And after a pause, a start or the end of its runner's connection, the service sends none until it has a fresh report. That is one which follows the last within 2 s, by both clocks.

Holding the note back had been rejected, since it holds back the settling of two sellers too. So it ends after 2 s. Sending "not serving" meanwhile would have raised a false alarm after each short pause.

## Test

`a_woken_sellers_old_note`.

## Cost

The two services link up to 0.2 s later after a pause or a start, or 2 s later without a runner.
