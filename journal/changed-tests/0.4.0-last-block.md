# Tests that changed with the last block of `NAME@now`

That block is now always shown as data, and as dirty: see [U111](../bugs/U111-a-backup-finishes-with-an-old-map-of-holes.md). Both tests still compare exact maps, and those of snapshots are unchanged.

| Test | Change |
|---|---|
| `backups::a_backups_data_and_holes_stay_as_they_were_while_the_read_only_export_goes_on` | The map ends with one block of data |
| `snapshots::a_dirty_bitmap_has_exactly_the_written_trimmed_and_zeroed_blocks_on_either_node` | The two bitmaps of `NAME@now` have the last block too |

## Checked by somebody who did not write it

As strict. Both maps are still exact, and the one more block errs towards reading.
