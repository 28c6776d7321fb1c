# Q238: Root's prune is locked out of the `kept` that it made with 829a8b69

Status: fixed
Found by: an independent tester, after the fixes of Q40 to Q50.

## How it showed

It failed with "Permission denied".

## Cause

It became the owner of `sent`, who cannot write there.

## Fix

Where `kept` is root's, it stays root, and takes the group of `sent`. To give the folder away instead would let a depot rename another of root's to `kept`.

## Cost

None.

## Test

`root_prunes_as_the_user_who_sends`.
