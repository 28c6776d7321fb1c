# U520: A torn commit takes the older data under a hole with it

Status: fixed
Found by: a change of timing. `the_older_sale_outlasts_another_power_loss_just_after_that_start` then failed, and with 6 of 16 shifts before that change too.

## How it showed

A power loss left the last write unreadable, and the memo was lost. The start kept the block's older data as a copy, in its first commit. A second power loss tore that commit.
The next start made no copy, so the last acknowledged write to that block was gone. The block itself gave EIO, as it should.

## Cause

A start reports the older data until a later commit vouches for the unreadable one. It counted each commit with an intact head or echo, even one that it then dropped for its data.

## Fix

It first decides which commits it keeps, and only those count.

## Test

`a_commit_that_is_dropped_does_not_end_the_doubt_about_the_one_before`.
