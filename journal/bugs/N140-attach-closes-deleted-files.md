# N140: `attach` closes deleted files that have the only instance of some sales

Status: fixed
Found by: a review of the fixes of [N93](N93-a-disk-that-is-mounted-nowhere.md) and [N118](N118-both-nodes-let-go-of-their-files.md).

## How it showed

A node sold alone, and its files were deleted from `data/`. It kept them open and refused `attach`, as it should. Their disk then hung, and `attach` took an empty one in their place. The sales went with the closed files, though the disk came back.

## Cause

`attach` was allowed whenever the disk was out, and a disk that hangs or is full counts as out.

## Fix

If the files left `data/` while their disk was in service, `attach` is refused for as long as they are open and have writes or copies that the peer is not known to have (`must_keep_files`).
A disk that is taken away once it is out is being replaced, and is treated as before. So is one that returns errors: its files are closed so that it can be unmounted, and what only it had is reported as lost.

## Tests

`deleted_files_with_lone_sales_are_not_closed_by_an_attach_while_their_disk_hangs` has real processes, and fails without the fix. A full disk takes the same path, and has no test of its own.

## Cost

If such a disk never comes back, it takes a restart to give it up.
