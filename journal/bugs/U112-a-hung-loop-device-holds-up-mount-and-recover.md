# U112: A hung loop device holds up `mount` and `recover`

Status: fixed
Found by: one run of the whole suite, in which `recover` took over 60 s where it takes 1 or 2.

## Cause

This is inferred, and was not reproduced. `mount -o loop` first looks at the file of every loop device, and waits for any that hangs. A test with such a device ran at the time. The drills have long avoided that option.

## Fix

The overlay gets its loop device from `losetup`, which looks at no other.

## Test

None makes another device hang, since that would hold up every test beside it that mounts an image.
