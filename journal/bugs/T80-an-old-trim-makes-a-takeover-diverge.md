# T80: An old trim makes a takeover end in a divergence

Status: fixed
Found by: an independent test of the fix for T19, which had brought it. No release has it.

## How it showed

A node trimmed free space while a cut healed. Later it was killed under load, and its peer took over. When it returned, the pair diverged. With `auto_merge`, blocks that the peer had served turned to zeros instead.

## Cause

Only a meeting cleared the note of spared holes, but a leader writes alone from the meeting until it mirrors. The note of such a trim lasted until the next meeting, where it outranked newer writes.

## Why the checks missed it

T19's tests trimmed only while the link was cut.

## Fix

A node also drops the note as it begins to mirror or to follow. Trims since the meeting have already marked the peer's unanswered writes.

## What else was tried

Nothing. To wait until the pair is level would leave the note beside the first mirrored writes.

## Test

`a_discard_from_before_the_pair_was_level_outranks_no_later_write`.

## Cost

One look-up in memory in each turn.
