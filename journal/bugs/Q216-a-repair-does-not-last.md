# Q216: A repaired block is unreadable again after a power loss

Status: open
Found by: the store's model, with seed 1000002507.

## How it shows

A block in the log is damaged, and its repair finishes. After a power loss that keeps every commit, the map names a slot in `blocks`, and that lacks the data. The read fails, and gives no wrong data.

## Cause

Not traced. The sweep has moved the block at about the time of the repair. It may also be the model's fault: it counts a repair that has given up as done.

## Test

`a_block_that_was_repaired_in_the_log_stays_sound` is expected to fail.
