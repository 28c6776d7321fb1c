# Q200: The simulator holds a new memo to the old one's saves

Status: fixed
Found by: seed 52000001010895 of `--with trims,early-writes`.

## How it showed

"A power loss takes back a memo that was durable", on a node whose memo's disk was failing.

## Cause

The product was right: no save of that file had been reported as durable. The memo had gone with its disk, and every sync of the new one failed, though one save happened to reach the disk.
For such a save the check falls back on the last that was reported. It still had that of the old file, whose sequence was higher.

## Fix

The record of saves begins anew with each file.

## Test

The story `a-new-memo-on-a-failing-disk`.
