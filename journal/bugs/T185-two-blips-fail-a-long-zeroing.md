# T185: Two blips fail a follower's long TCP zeroing

Status: open
Found by: an independent test of the latest fixes, with real daemons.

## How it showed

Zeros over 200 MiB got EIO after two resets of the link, with no rival in their range.

## Cause

A follower loses track of the leader's writes three times in each session, and each time cost two questions.

## Why the checks missed it

Their only such test was expected to fail.

## Fix

None.

## What else was tried

To leave it to the leader's dates worked, but caused [T187](T187-an-age-from-a-clock-that-stood-still.md).

At its switch, the follower could narrow those three times to the blocks that have changed, and judge its waiting writes again. That needs no clock, but it is unsafe (`experiments/narrow-at-the-switch.patch`).
Marks name the blocks that have changed, and not those that were written. A hole that the leader discards between its hello and its feed is in neither, and a dead client's write then landed on it:
`a_write_waits_for_its_client_if_the_peer_has_discarded_its_hole_just_before_the_feed`.

The patch did not mend this bug's test either. A write that is under way asks its client at the meeting, before any switch could narrow anything, and a guest has no switch.
A fix needs the leader to name all that it has written, discards included, when its feed starts, and the follower to put its questions off until then.

## Test

`a_followers_write_needs_no_sign_of_life_for_a_blip` is expected to fail.

## Cost

None.
