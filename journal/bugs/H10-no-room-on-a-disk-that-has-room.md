# H10: Sales fail on a disk that has room: during an export, with copies, on btrfs

Status: fixed
Found by: the review of fd06d48.

## How it showed

On a separated node, overwrites failed with ENOSPC during a long export. With eight copies, every write and trim failed although 100 MiB were free inside the store. A btrfs disk that had once been full never took a write again.

## Cause

An export's frozen image kept every block that was overwritten. The checkpoints' reserve counted slots, though each copy has an entry of its own for each later write. Btrfs needs new space for every overwrite.
And if `blocks` had taken the whole disk before the copies were made, nothing more could be reserved, however much was free inside it.

## Fix

- A frozen image that holds slots is the first thing that a full disk drops. The export fails, and says why.
- The reserve covers the entries that the versions have, and one more in each for every free slot. It is topped up when a copy is made, or a trim adds entries.
- If the file system refuses that, free slots are given back to it (`slots/give_back.rs`). They are recorded first, punched out once that commit is durable, and never used again; `status` counts neither them nor, as it used to, the ring as room.
  Another program may take what comes free, and btrfs may free nothing. So all the slots that a store has ever given back are bounded by about twice what its copies need and 8 MiB, or eight times once writes are failing anyway. It keeps 8 MiB for overwrites.
- New files are marked `NOCOW`. The guide says to use ext4 or XFS, since that does not help ZFS, or btrfs with snapshots.

## Tests

`full_disk::an_export_gives_way_to_sales` and `full_disk::a_btrfs_disk_that_has_been_full_takes_writes_again` fail on fd06d48. The store's `a_checkpoint_stays_within_its_reserve_however_many_copies_there_are` fails without its fix.
`full_disk::a_disk_that_had_been_full_before_its_copies_were_made_takes_overwrites` was the expected failure, and is unchanged. `a_full_disk_takes_the_room_that_it_shows_after_a_restart` and `a_full_xfs_disk_takes_the_room_that_it_shows_after_a_restart` fill such a disk to the brim.
The store's `copies_get_room_for_their_entries_from_free_slots_wherever_a_crash_falls` also checks that no slot is punched before it is recorded, or written after. These fail without the fix, but for `a_full_disk_takes_the_room_that_it_shows_after_a_restart`, which writes too little for that, and checks what `status` shows.
`slots_are_not_given_back_for_ever_if_that_makes_no_room` holds the bound, and `nor_again_after_each_start` holds it across starts. At first it began afresh with each, and an independent tester saw a full btrfs lose 14 MiB each time. It now loses about 19 MiB of 208, once. The simulator's disk has holes now, so its full disks take this path too.
The three original cases pass.

## Cost

Each copy reserves up to 34 bytes, in the two checkpoint files together, for each block in which it differs and for each free slot. An export on a disk that fills up fails.

The store's format is 5, for one more set. Format 4 is opened as it is and gets the new number, so the older program then refuses it.
Room that went to the checkpoints stays with them. A crash between the record and the holes wastes up to 8 MiB, and a copy of the store that fills its holes wastes them all.
Each hole holds up the file's writes for a moment, which was not measured. A file system that cannot punch holes, or that keeps the space, as btrfs was seen to, gains nothing, and loses slots up to that bound.
