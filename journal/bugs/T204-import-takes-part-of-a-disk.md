# T204: `import` takes part of a partitioned disk for all of it

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

20 MiB of a 64 MiB image became the volume, with exit 0.

## Cause

An MBR was always read with sectors of 512 bytes. And an old, small file system's signature won over the table beside it.

## Why the checks missed it

Their images had one signature, and their table was a GPT.

## Fix

The larger of the two lengths counts. An MBR has sectors of 4 KiB if its first partition then begins at 1 MiB or with a known file system, and otherwise does not.

## Test

Two cases of `an_image_that_is_too_large_cut_short_or_not_raw_is_refused_and_changes_nothing`.

## Cost

A whole image with small sectors, whose first partition begins at 128 KiB and has no known file system, needs `--size`.
