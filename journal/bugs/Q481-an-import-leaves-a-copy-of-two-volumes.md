# Q481: An import leaves a copy that mixes two volumes

Status: fixed in part
Found by: an independent tester. 829a8b69 has it too.

## How it showed

A node's disk was outdated, its peer imported an image, and its own client wrote while it caught up. It then listed a whole copy with the volume from before the import and those writes on top. No client had ever seen that. Nothing was lost.

## Cause

Before the first such write, the node keeps its old volume as a copy. The writes then go into the old volume too. At the switch the import's own copy had not arrived, so the node kept the old volume a second time.

## Fix

It does not if a whole copy on its disk has exactly the writes that its volume shares with the import's copy. Where the history cannot say so exactly, both are still kept.
To ask only whether it has made any copy since the import was rejected, since that copy could be of something else.

## What is left

Another independent tester showed that the history cannot say so if the importer had sold alone before its import, which takes no fault, or if it imported twice.
`no_copy_mixes_both_volumes_although_the_importer_had_sold_alone` is expected to fail.

## Test

`a_write_through_the_peer_after_an_import_leaves_no_copy_that_mixes_both_volumes`.

## Cost

None.
