# T65: An unaligned trim fails on a full disk

Status: fixed
Found by: an independent test of the clients.

## Cause

Its two edge blocks need room, and the whole request fails before its middle has freed any. The oracle allows ENOSPC for any request that needs a slot.

## Fix

A trim that finds no room, on its own node or on the leader, puts its edges off until its whole blocks are done (`found_no_room`). Cutting up every such trim would have cost three commits on disks with room.
It can still fail at its edges if a copy keeps all that it has freed.

## Test

`a_full_disk_takes_a_trim_that_covers_two_blocks_in_part`, alone and through the peer.

## Cost

Two more commits for such a trim, on a full disk only.
