# Q17: With `trailing_memo`, an old disk answers, and a sale can go with no alarm

Status: fixed
Found by: [an independent check](../checks-0.4.0-promises.md#the-memo), and a review of 829a8b69.

## How it showed

A data disk went back by one write as the power failed in a burst. The node then served old data in a cut, in 7 of 30 tries. If both nodes lost that write, it was gone with no alarm.
Two damaged blocks could drop the last commit, and a needless possible loss could be reported.

## Cause

The mode answered a level pair's writes after one sync. [One sync cannot do better](../trailing-memo.md#why-it-stays-off).

## Fix

The mode is gone, and its code is [a patch](../../experiments/trailing-memo.patch). The key is still read and does nothing, which `status` says.
The hello no longer offers the mode, so a peer of 829a8b69 that has it on keeps an exact memo. What such a build has stored is still read: the memo's ceiling, and the parity over a commit's data.

## Tests

`a_node_whose_settings_have_trailing_memo_starts_says_so_and_finds_a_rollback_by_one_sale`, and the simulator's `last_sale.rs`.

## Cost

A pair that had it on pays the memo's sync again. On one shared disk of a busy machine, the review measured 1,236 µs for one write in flight in place of 872, and 10,400 writes a second with 32 in flight in place of 13,400.
Beside a memo's disk that takes 8 ms, the prototype had 14 ms in place of 1.7. The remedy is to move the memo.
