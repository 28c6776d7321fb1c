# Q2: A stretch that reads as it did earlier stops the start, or gives older data

Status: fixed
Found by: an independent tester, on 829a8b69. The store's model then found the second and third cases.

## How it showed

The first 8 KiB of `data/blocks` read as they had some seconds before. Neither a start nor `export --salvage` could open the store, which had 62,000 lone sales.
Given that fault at any place, the model also read older data with no error.

## Cause

Three kinds of older bytes passed their checksums.

1. The two neighbouring superblocks. A later third copy was always taken for what a restore had left behind ([U50](U50-a-restore-beside-later-twins-loses-blocks.md)).
2. The frames of a dump or an append that had been given up, as at a crash. The next attempt has the same number and place, and so the same seed.
3. The head of a commit that a start had dropped. Only its echo was void.

## Fix

1. A later third copy counts if the main files alone bear it out: they have the same checkpoint as the twin, and the log that it vouches for (`store/src/start/superblock.rs`).
2. A superblock of format 8 has the sum of its checkpoint's hashes. If the twin has that sum, a frame that differs from the twin's is damaged. If neither file has it, the start is refused.
3. A head is void in the log wherever its echo would be, and also if a later boot has an echo for that place.

A number of its own for each attempt at a dump was not built. It would leave the appends, which need a second rule.

By reading, one stretch that takes both the superblocks and a part of the checkpoint or the log, as neighbours on the disk, would still stop the start.

## Tests

`a_stretch_of_any_file_that_reads_as_it_did_earlier_costs_only_the_data_in_it` and `older_superblocks_stop_neither_a_start_nor_a_salvage`. With 60 seeds, 2,370 of the first one's stretches failed before.
The simulator's disks do not have this fault, which the store's model tries at every file.

## Cost

Nothing for a write. After a crash between the two writes of a superblock that names a new checkpoint, a start reads that checkpoint five times in place of twice.
The sum takes 16 bytes after the superblock's frame, where earlier builds pass over it. A store that they wrote gets it at its first start. Format 7 has one pair of superblocks and no sum, and stays exposed.
