# N136: `export --overwrite` on a rebuilt pair replaces the only backup with a blank image

Status: fixed
Found by: an independent tester of the operator's tools.

## How it showed

Both servers were new, so the pair began a blank volume. The nightly `export --overwrite` replaced the image from which that volume was to be restored, and exited 0 without a warning.

## Cause

Every check before an image is replaced asked the node what it lacks. A new node knows of nothing.

## Fix

An image without data replaces no file that has some, unless `--salvage` is given. That holds for running and stopped nodes, and for copies.
Once a client has written to the new volume, nothing tells it from the old one, and it replaces the image like any other. Restore before clients write, or stop the backups until then.

## Tests

`export::a_blank_volume_replaces_no_image_that_has_data` fails without the fix.

## Cost

The nightly backup of a volume that was trimmed altogether fails until it has data again. So does that of a blank one, on a file system that does not show holes.
