# U6: Sales on one disk give no backup once their client has left

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

A node sold through a cut, and its service was stopped. `export` then refused even a new file, on both nodes. 0.2.0 gave one.

## Cause

[T59](T59-no-node-gives-backups.md) gave a new file only to a node that was in use, so that a nightly job would not stay on a former seller.

## Fix

A running node that is merely apart gives a new file or a pipe if it has written alone and those writes are on its disk only, or it is in use. It still
replaces nothing: neither a file, nor a disk or the middle of a file that is its standard output. `NAME@now` stays closed, since the node cannot see what its reader replaces.

## Test

`sales_that_are_on_one_disk_give_a_backup_after_their_client_has_left`.

## Cost

This undoes a part of T59 and of [T91](T91-a-reader-passes-for-a-seller.md). A former seller and a stopped one look alike to themselves in a cut. If both nodes have written, a job
that stops at the first success gets only that node's version, with a warning. The manual says to back up both while the fleet says `diverging`.
