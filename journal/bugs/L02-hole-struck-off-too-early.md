# L2: a hole is struck off before its repair is durable

Status: fixed
Found by: the review of fd06d48.

## How it showed

A node lost power while it mended holes from its peer. Afterwards neither node reported a problem, but the block was on one disk only, and gave EIO in a cut.

## Cause

The block left the set of lost ones as its repair was started. Recovery does not check a repair's write.

## Fix

It leaves that set once a commit that began after the repair's write is durable. A read that finds the repaired data before then does not strike it off either.

## Tests

`a_hole_stays_on_record_until_its_repair_is_durable`, which is the original case. Without the fix 70 of its 200 power losses left a hole that nobody knew of, and with it none does.

## Cost

One more commit after a repair. It was not measured.
