# T105: A write that is made again undoes a newer one with the same checksum

Status: fixed
Found by: an independent test of the core.

## How it showed

A block of a long write was overwritten by data that had been searched for, and the link was reset. The block went back.

## Cause

An equal 32-bit checksum was taken to show that nobody had written there since.

## Why the checks missed it

By chance it is one such block in four billion.

## Fix

The blocks are read and compared. The checksum decides only for a block that neither disk can read.

## Test

`a_piece_that_is_made_again_does_not_undo_a_newer_write_with_its_checksum`. As a script it showed the bug 3 times of 3 before, and 0 of 3 after.

## Cost

A write that has taken effect and is made again waits for one read of its blocks.
