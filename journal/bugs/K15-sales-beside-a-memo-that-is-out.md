# K15: A rollback takes sales that were made while the memo's disk was out

Status: open
Found by: a review of 0.2.0's own records, after [R2](R02-the-memos-second.md).

## Two runs

A node is cut off, its memo's disk fails, and its data disk gets a snapshot.

1. The power fails.
2. It sells, the power fails, and the data disk goes back to the snapshot.

Only the data disk could be written, so every disk of both nodes has the same bytes in both. The node must serve in the first, and so it does in the second. No two nodes can tell them apart.

The only way out is to refuse that sale, which promise 2 forbids: a system disk would stop a sound depot. Health says `MEMO_LATE` meanwhile. A disk that hangs cannot be told from one that has failed, so a longer wait than half a second only moves the edge.

## A narrowing that was tried

The store notes the outage, so a start could report a possible loss if it finds that note beyond the memo's last commit. That would cover a snapshot from within the outage.
But both runs above leave that note, so each power loss in an outage would raise the alarm too. G57 forbids that, and so does the oracle.
With [the patch](../../experiments/loss-after-an-outage.patch), 14 of the 119 simulated tests that were run failed, with "reports a possible loss, but nobody replaced a disk". It was left out.

## Test

`a_memo_that_fails_holds_up_no_sale_to_a_working_disk_and_raises_an_alarm`. `a_rollback_is_found_although_the_memos_disk_was_out` is expected to fail.

## Cost

None, since nothing was changed.
