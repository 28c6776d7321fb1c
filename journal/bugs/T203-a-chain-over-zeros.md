# T203: A chain goes on over an increment with zeros for unreadable blocks

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

One night's increment was made with `--zero-unreadable`. The next night's lay over it with no warning, and restored zeros where the snapshot had data.

## Cause

Only a full backup recorded that it was not whole.

## Why the checks missed it

They used that option only for full backups.

## Fix

The increment's last bytes, the name of its empty bitmap, say so. `export --since` refuses a chain that has one.

## What else was considered

A flag in the header would miss a stream, whose header has gone before any block is read.

## Test

`no_chain_goes_on_over_changes_with_zeros_for_an_unreadable_block`.

## Cost

None. Such an increment of 0.2.0 is not recognised; the manual's nightly comparison finds it.
