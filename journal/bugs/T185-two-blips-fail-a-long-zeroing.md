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

## Test

`a_followers_write_needs_no_sign_of_life_for_a_blip` is expected to fail.

## Cost

None.
