# Q241: A hole in a copy of writes in flight is not on record

Status: fixed
Found by: an independent tester.

## How it showed

A block of a copy that may hold a sale was bad on both disks. There was no `BLOCKS_LOST`, no `unreadable_blocks` and no `lost` entry. So the copy's release closed its case.

## Cause

`note_lost` (`versions/fetching.rs`) recorded holes in divergence copies only.

## Fix

It records them in every copy. The alarm, the entry and the repeated tries at a repair all follow from that record.

## Test

`an_unreadable_block_of_a_copy_in_flight_is_an_alarm_and_outlasts_the_release`.

## Cost

A read that finds damage looks at each copy of writes in flight, of which there may be hundreds. Other reads do not. The format is the same: such a copy could already inherit holes.
