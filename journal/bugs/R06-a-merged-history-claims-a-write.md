# R6: a merged history claims a write that gave way

Status: fixed
Found by: the review of fd06d48.

## How it showed

A merge let a write in flight give way. A backup from before the merge then dropped its own instance of that write, with no copy, although it had been a sale.

## Cause

The merged tip names every write of both sides, and the restored node took that for proof.

## Fix

A history proves a write in doubt only if all that was written alone beyond it came on top of it (`may_have_given_way`). Otherwise its blocks are kept in a copy of writes in flight, from the volume and from the replica.

## Tests

The original stories `restores-12632` and `a-restored-replica-drops-a-write-that-gave-way` pass, and both were seen to fail without the fix.

## Cost

A restore from before a merge can make a small copy that was not needed. A meeting walks the history once more.

## Attempts that failed

At first it also kept writes that had gone through the peer, which made a needless copy after a power loss, and it walked the history for each write.
