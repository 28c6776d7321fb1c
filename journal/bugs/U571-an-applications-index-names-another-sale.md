# U571: After `recover`'s SQL, an index that the application fills names another sale

Status: fixed
Found by: an independent check of [U226](U226-full-text-index-left-stale.md)'s fix with random schemas, before any release had it.

## How it showed

The SQL went in, with no gap. A search then found another sale, or missed one.

## Cause

The index's rows were put back like any table's. An entry could be in conflict while its sale was not, or the reverse, or name a rowid that the sale did not get again.

## Fix

If the loser has changed such an index, no table gets SQL, and the gap says so.

## Test

`an_index_that_the_application_fills_is_listed_and_holds_the_sales_back`. It takes the place of a test that asked for the wrong rule.

## Cost

That holds for an index which has nothing to do with the sales too.
