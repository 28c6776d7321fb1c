# T244: Other readers push out the note of a broken backup

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

While QEMU waited to reconnect, another program read a snapshot on 64 connections, and hung up each. QEMU's image mixed two moments.

## Cause

Each first offset had a note, and the oldest of 65 was dropped.

## Why the checks missed it

They never filled the list.

## Fix

Two offsets of one client already bar all others, so one more note stands for the rest. A full list first drops a note whose process has ended. 64 other clients that are remote or still run can push one out, which is left of K35.

## Test

`readers_that_hang_up_push_out_no_note_of_a_broken_backup`.

## Cost

None.
