# N143: A memo that is replaced under a running node hides a loss

Status: fixed
Found by: a review of the memo's file.

## How it showed

An older copy of `memo` was renamed over the file while the node ran. The node then sold alone, and lost its data disk. The pair became level without those sales, and reported no loss.

## Cause

The daemon went on saving to the file that it had open, which no start would ever read.

## Fix

Before each save, and once a second while it is idle, the daemon checks that its file has not been deleted, and that no other has its name. Otherwise it logs a warning, and saves under that name again.

## Tests

`a_memo_that_is_replaced_under_a_running_node_hides_no_loss`, with real processes, fails without the fix.

## Cost

Each save has up to four more calls of `stat`, which were not measured.

## What it cannot do

A node that dies between the replacement and its next look starts on the older memo, as if that had been put back while it was down. A file that is only renamed stays in use, and the next start finds no memo.
