# T114: A lone sale makes the last mirrored one pass for a write in flight

Status: fixed
Found by: two old stories, once [the oracle's excuse 6 was narrowed](../changed-tests/weaker-checks.md).

## How it showed

A node lost power just after a mirrored sale, and its peer's whole machine went back to before that. Both then sold in a cut, the peer into the same block. A merge saw no overlap and no old disk. It put the peer's block over the winner's sale, which was left only in a copy of writes in flight.

## Cause

[K1's fix](K01-a-rollback-hides-the-last-sale.md) lets the watermark show that the sale was acknowledged. But the first lone write replaced the watermark, and each save shortened it to the last writes. A later write stands for an earlier one only as far as having it goes. K1's tests let only the restored node sell on, and the oracle excused every last mirrored write.

## Fix

The watermark keeps each write that is still in doubt, within its 16 entries. The format is the same. The first try changed only the shortening, and missed the replacement.

## Test

`a_lone_sale_does_not_make_the_last_mirrored_one` fails without the fix, as do the stories `restores-12632` and `a-restored-replica-drops-a-write-that-gave-way`. It has not been tried on real daemons.

## Cost

None that was measured.
