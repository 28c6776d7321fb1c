# K19: Two unreadable blocks at the log's end pass for a torn commit

Status: fixed
Found by: a review of the changed tests. The fix for [N310](N310-bad-sectors-under-the-next-commit.md) caused it.

## How it showed

In the simulator, a start could not read the head of an acknowledged commit, and wrote zeros over it. With a late memo, nothing was reported.

## Cause

Bad sectors may lie where no commit is yet, so the start assumed that they do.

## Fix

It assumes so only if the memo proves that no answered write is missing, as in [T5](T05-a-torn-sector-costs-the-older-block.md). Otherwise it refuses, and changes nothing. A start also reads whatever fails, or has wrong bytes, twelve times before that counts. One read with wrong bytes used to end the log.

## Tests

`a_start_does_not_write_over_a_sale_whose_head_it_cannot_read`, `a_start_drops_nothing_for_reads_that_fail_or_lie_now_and_then`, and the schedules from seed 17,000,000,000,000 on.

## Cost

Such a node sells nothing until the error passes or it is refilled. A bad sector that stalls its disk makes the start slower. [T116](T116-a-blind-start-drops-commits.md) has since ended the memo's part in this.
