# K52: A long resync hardly advances while the link flaps

Status: fixed
Found by: a review of the records, and an independent test of the store under load.

## How it showed

With 1 s of link between them, 20 flaps took the missing blocks only from 515,145 to 503,549. The tests of resuming paused the resync first, which gave it time to finish what it had.

## Cause

A long fetch made deposits, which count only once the sweep has entered them. The end of a link dropped the others.

## Fix

A resync goes through the log again, and G9 is as it was in 0.1.0. Only an import makes deposits. `experiments/resync-deposits.patch` has what was taken out.
In 0.4.0 [they came back](../fetch-past-the-log.md), and outlast a cut.

## Test

`quick_flaps_make_a_long_resync_fetch_little_twice`: 66,985 blocks came for 60,000 before, where it allows 63,072.

## Cost

Fetched blocks are written twice, and the log grows during a resync. [Deposits had shown no gain](../resync-rates.md). The random schedules no longer reach deposits; the store's model and the tests of imports do.
