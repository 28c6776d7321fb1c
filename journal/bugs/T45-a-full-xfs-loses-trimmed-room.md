# T45: A full XFS loses the room that a trim has made

Status: fixed
Found by: an independent test of the store.

## How it showed

After a trim of 300 MiB, writes got ENOSPC after 21 MiB. The test of a disk that cannot punch trimmed too little for any of it to be given back.

## Cause

The store logs a release, and then punches. An XFS with no free block refuses both the punch and any reservation, so the room belonged to nobody.

## Fix

On a full file system one block is punched first. If that is refused, the other units are logged as reserved again. Only slots come back, and only while no other pool lacks room. Anything else would be shown as room that no write can use, and `a_full_xfs_disk_takes_the_room_that_it_shows` once failed so. Taking the first back too failed the model, where a refused punch may have been made.

## Test

`room_that_the_file_system_will_not_take_back_stays_in_use`, and with real processes `a_full_xfs_keeps_the_room_that_a_trim_has_made`.
[T152](T152-a-full-xfs-still-loses-room.md) has since widened the fix.

## Cost

Each refusal loses one unit until the file system has room, so the pause between trials doubles. A crash between the release and its refusal still loses that release until then.
