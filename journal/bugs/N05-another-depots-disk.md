# N5: another depot's disk outranks the node's memo

Status: fixed
Found by: an independent tester of the operator's tools.

## How it showed

By the guide, every depot has the same names. A node was started on a spare that had been in use at another depot. It served that depot's data, took sales on it, and overwrote its own memo, so the loss of 500 sales was misreported.

## Cause

At a start the memo with the higher number won, and that number is the time.

## Fix

The memo lists the lineages of the last four volumes that its node has had. A store whose note shares none of them never wins, whatever its number. The disk is then outdated, as it already was after `attach`.

## Tests

`a_spare_disk_that_was_used_later_at_another_depot_does_not_outrank_the_memo`, with real processes.

It fails on fd06d48. The original case now passes, and both nodes report the loss of 500 blocks.

## Cost

The memo has one more field.

## A second way

Another independent tester restored a node's backup on a spare machine, started it there, and put that disk into the node. Its note was the newer and of the same volume, so the node served yesterday's data.
The memo now names the files that it was written with. If the newer note is of other files, the writes that the memo names still count as this node's own, so a volume that lacks them is outdated.
`a_backup_that_was_tried_out_on_a_spare_machine_does_not_outrank_the_memo` fails without that. What that left open is [N46](N46-a-disk-that-has-run-elsewhere.md).
