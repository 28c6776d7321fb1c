# T54: An import that leaves no copy changes the volume under the peer's client

Status: fixed
Found by: an independent test of the fixes to backups and import.

## How it showed

After a second pass in a cut, the other node's open client read another image. `resolve --merge` there broke
the link.

## Cause

The peer knew an import only by the copy that it left.

## Why the checks missed it

T17's tests imported only over data.

## Fix

The hello names the last import.

## What else was considered

Storing it would need a new note, and each meeting tells it again anyway.

## Test

`an_import_that_leaves_no_copy_closes_the_other_nodes_clients`,
`an_import_that_leaves_no_copy_is_never_merged`.

## Cost

One optional field in the hello. 0.2.0 neither sends nor heeds it.
