# T187: After a paused VM, a dead client's write replaces a newer one

Status: fixed
Found by: an independent test of the first fix for T182, with real daemons.

## How it showed

A follower's VM was paused, its TCP client died with a write on its way, and a successor wrote that block on the leader. Afterwards both nodes read the old write. No release had this.

## Cause

The leader's question gave the age of its last write there, and the follower took that from a clock which had stood still. Dates of late writes made the same assumption.

## Why the checks missed it

The simulated clocks run through a pause.

## Fix

That was undone. A date now rests only on the order of events.

## What else was tried

Nothing. To echo the leader's own time, as heard before each sign of life, would need no clock.

## Test

The tests that the undone change made pass are expected to fail again, such as `a_followers_write_needs_no_sign_of_life_for_a_blip`. None pauses a VM.

## Cost

T185, T110, N133, and parts of T183 and N201 are open again.
