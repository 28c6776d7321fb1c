# T93: `import` takes a guest's disk or a mounted image for one at rest

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

A device that QEMU was writing was imported torn, with no warning.

## Cause

Only `O_EXCL` and a file's time were looked at.

## Why the checks missed it

Their source in use was a mounted device.

## Fix

A source is also in use if QEMU's lock is on it, if a busy loop device lies over it, or if a device's count of written sectors
changes during the pass.

## Test

`a_guests_disk_and_a_mounted_image_are_said_to_be_in_use` failed before.

## Cost

A device is flushed first. A writer on another host is still not seen.
