# T91: A reader makes a former seller give old backups

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

On a shared volume in a cut, any connection to `NAME.ro` let `export` write a new file there.

## Cause

The fix of T59 counted every client.

## Why the checks missed it

They had only exclusive volumes.

## Fix

Only a connection that has written counts.

## Test

`a_reader_does_not_make_a_former_seller_give_backups` failed before.

## Cost

The status has one more field, `writing_clients`.
