# U90: A log that cannot grow stops sales at the end of a lap

Status: fixed
Found by: asking why a bound in `bursts.rs` held only by its seed.

## How it showed

After a burst into a log at its limit, no sale should wait over 10 ticks of 10 ms. The longest stop, in 40 seeds for each format:

| | Format 7 | Format 8 |
|---|---|---|
| As it is | 5 to 24 | 2 to 38 |
| A debt from between two visits is forgiven | 2 to 31 | 2 to 14 |
| The heads are counted | 2 to 3 | 0 to 5 |
| Both | 0 to 1 | 0 to 1 |

No write fails or is lost. It was seen only in that miniature.

## Cause

None of the log is freed until the lap ends, so `Pace::moved` shares out what is left over the rest of the lap. It counts only data.
But a lone sale takes five blocks: its own, its commit's head, and the head that vouches for it. So the room is gone before the lap's end,
and the seed decides how long before. Also, writes are not rationed between two visits, and must then pay for that at the lowest rate.

## Fix

The ration counts the heads. The debt between two visits was left at first. A later change of the pace met it again, as a stop of 27 ticks, so it is now forgiven.

## Tests

`a_log_that_cannot_grow_stops_no_sales_whichever_blocks_they_write` failed before.
