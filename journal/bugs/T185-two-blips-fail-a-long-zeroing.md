# T185: Two blips fail a follower's long TCP zeroing

Status: fixed
Found by: an independent test of the latest fixes, with real daemons.

## How it showed

Zeros over 200 MiB got EIO after two resets of the link, with no rival in their range.

## Cause

A follower loses track of the leader's writes three times in each session, and each time cost two questions.

## Why the checks missed it

Their only such test was expected to fail.

## Fix

The follower leaves that to a leader that dates its writes, which asks as in [T182](T182-a-long-trim-runs-out-of-questions.md).

## What else was tried

Nothing.

## Test

`a_followers_write_needs_no_sign_of_life_for_a_blip`.

## Cost

Such a write takes one more round trip of the link.
