# K20: Two bad blocks in one frame or cell stop the start, or fail the disk

Status: fixed
Found by: a review of the known limits.

## How it showed

With two bad blocks in one frame of the log or the checkpoint, the node did not start and `export` failed too. So 8 KiB of damage cost every sale of a cut. Two in one cell of the map fail the disk.

## Cause

Each has one block of parity, which lies next to it. Recovery ended at the first frame that it could not mend, and the tests demanded only that refusal. Nothing read or renewed the checkpoint of a quiet store, so damage could gather there for months.

## The first steps

`export --salvage` reads around such a frame of the log or the journal (`start/salvage.rs`), and the refusal names it. It finds the later commits by their heads. The image lacks that frame's writes, and what a sweep in it had moved, and comes with a warning.
Of a real node's 61,728 blocks, two ruined frames of the log cost 1 and 4, and six of the journal 216 to 12,030 each.
The first two ways to find the log's later zones each lost further blocks in the test: both took a zone's last known successor. Now the heads vote on where each run of zones begins.

A running store also writes a new checkpoint each day, which replaces all that a start would read but the map.

## The fix

Format 8 has all metadata twice, in other files, and writes each commit's records beside the commit: see [twins](../twins.md).
A store takes it at its first meeting with a peer that reads it. More than one stretch is a dead disk, and `export --salvage` is still there for that.

## The settings and the key

Two small files of one directory are neighbours on the disk as a rule, so a plain twin would go with its original. `key-spare` has both files twice, 1 MiB apart.
Older settings could bring back a key that was revoked by hand. So a spare stands in only for a file that does not parse, and still has the length and the time that were recorded with it.
A file that is edited and then ruined before any daemon has read it still stops the start, since nothing knows what it said.

The memo's file was rejected as a home: its times show restores, so only a save may write it. So was the data disk, which leaves the depot for repairs, and must not take the key along.

## Tests

In the store, `a_bad_stretch_at_any_place_of_any_file` and the rest of `stretches.rs`, and `a_store_with_twins_agrees_with_its_model`.
In the simulator, `--with stretches`. With real processes, `a_lone_node_starts_and_has_all_but_the_data` and `the_last_sales_in_a_bad_stretch`.
For the spare, `a_node_starts_although_its_settings_or_its_key_are_ruined`. As an expected failure its damage changed the files' times, which no bad sector does; it now leaves them.

## Cost

One more write for each commit, beside the first, and twice the map and the checkpoints.
