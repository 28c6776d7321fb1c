# R5: a loss is withdrawn, and the sale is then overwritten

Status: fixed
Found by: the review of fd06d48.

## How it showed

Both nodes reported a lost sale, and the operator brought its disk back. The loss was withdrawn, and the same meeting took the sale for a write in flight, and removed it from the volume with no alarm.

## Cause

`was_in_flight` asked whether the peer might be a backup, but not whether this disk was.

## Fix

A disk that shows any sign of being a backup has no writes in flight (`may_be_restored_to`). The signs are that its files are copies, that it lacks what the peer saw on it, or that either memo misses the write.

## Tests

The original stories `swarm-4112044` and `swarm-4065455` pass. Without the fix the first fails with 20 of 64 seeds. The second no longer does, probably since the memo now names its sale (R2).

## Cost

New fields in the hello. If the other side wrote too, a restored disk's writes in flight need an operator's `resolve`, and the restored node serves nothing until then. The drill's `split-backup` allows for that ([R9](R09-reused-write-numbers.md)).
