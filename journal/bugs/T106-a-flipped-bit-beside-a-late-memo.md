# T106: Beside a late memo, a flipped bit drops the last sale unreported

Status: fixed, but for a limit
Found by: an independent test of the fixes of T5 and T81.

## How it showed

A lone node's memo hung. A sale was acknowledged, the power failed, and one bit of the sale flipped. The node served the block's older contents, and health was OK.

## Cause

A last commit with wrong data passes for torn, unless the memo or a later commit shows that it was durable. A late memo left it with neither for 0.1 s. The tests had only unreadable sectors there.

## Fix

A write that goes without the memo now waits for a later commit (`durability/vouching.rs`). So an unvouched commit has no answered write, and one whose data cannot be read may be dropped too, which ends that part of [T5](T05-a-torn-sector-costs-the-older-block.md).
A start still reports damage to what only the last commit vouches for.

To report a possible loss instead would raise that alarm after ordinary power losses.

## Tests

`a_sale_that_a_late_memo_does_not_name_is_not_dropped_for_a_flipped_bit` and `a_torn_sector_costs_no_older_sale_while_the_memo_is_late`.

## Cost

While the memo is late, a write waits for a second sync of the data disk, in place of the memo's.

## With `trailing_memo`

That setting asked for no second sync at all, so a lone sale could still be dropped. Since 0.4.0 it spares only a level pair's writes, which the peer has too ([trailing-memo](../trailing-memo.md)).
`in_a_cut_no_flipped_bit_drops_the_last_sale_unreported` has this bug's case. For a mirrored write, a torn commit and a damaged one still leave the same bytes, which the guarantees state.
