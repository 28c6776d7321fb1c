# L26: an open connection sees a sale go back, when a resync's leader crashes and its disk then dies

Status: fixed
Found by: the review of fd06d48.

## How it showed

A resync's leader acknowledged a sale and lost power. After its restart a client read the sale. Its disk then died before the peer had switched, and the same connection read the older data.

## Cause

The memo did not yet name the sale, and the stamp was not raised when the next meeting counted it as written. So the node did not know that its clients had relied on it.

## Fix

At a start, the stamp takes in the writes that the peer had confirmed into its replica. A meeting raises it to each write in doubt that comes to count as written. Since R2, the memo also names a sale before its reply.

## Tests

The story `a-write-that-counts-as-written-goes-back` is the original case, and passes. It failed with 16 of its 64 seeds in the review.
Either cure is enough for it: with only the first taken out, neither it nor 6,000 neighbours fail. So no test guards that one alone. It stays for a node whose memo's disk has failed.

## Cost

None beyond that of R2.
