# T117: A lying read passes for allocated zeros

Status: fixed
Found by: fresh schedules, as seed 17001203460027 `--restores`.

## How it showed

A disk is restored to the middle of an unanswered write-zeroes with `NO_HOLE`. Some reads return zeros during the start. That block is then unreadable on this disk.

## Cause

The commit's head had landed and its data had not. A start reads wrong data up to twelve times, and one false read of
zeros matched the checksum. So it kept a torn commit. The tests of lying reads had no torn zeros.

## Fix

Where a commit may be torn and its data should be zeros, the question is turned round: the start reads that twelve times, and
other bytes count if they come twice.

## Test

`false_zeros_do_not_pass_for_the_data_of_a_torn_commit`, and the story `a-lying-read-passes-for-allocated-zeros`.

## Cost

A start reads the zeros of its last two commits twelve times more. A disk that gives zeros for every one of those reads is believed.
