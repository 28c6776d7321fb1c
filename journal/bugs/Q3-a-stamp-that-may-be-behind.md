# Q3: A restored memo passes for current beside a stamp that a power loss has taken back

Status: open in part
Found by: [an independent check](../checks-0.4.0-promises.md#the-memo), and a review of 829a8b69.

## How it showed

A memo was backed up in a burst, a few sales followed, and the power failed. The memo was put back with older data. The node served that, and nobody reported the sales.

## Cause

A stamp that trails is synced only every 50 ms. The power loss took it back to the backup's save, and it then vouched for the backup.
A stamp that could not be written or synced also kept its old line, for any number of sales, and nothing said so.
And a memo that was found out by its time of change alone did not keep the node from serving the data beside it.

## Fix

- A stamp that may be behind vouches for nothing. The echo names the boot, since a `sync` takes it to the disk too.
- The one exception takes a recorded fact: the store has a note from half a second after the memo's last save. The node then ran on while the memo's disk was out, and its own writes explain the file's time.
- A stamp that cannot be written or synced is replaced, or else removed. One that has lost its name, as when its directory is moved, is emptied. If that fails too, the save fails, and health says `MEMO_LATE`.
- Any memo that was changed after its last save, with nothing to vouch for it, makes the store's files count as copies. So the node serves nothing alone until it meets its peer, or gets `accept`.

The first version kept the stamp open on a disk that had failed. That disk could then not be unmounted, and no save to its successor succeeded. An independent tester found this.
The stamp is now let go after any error, as the memo is. That tester also saw that a time from long before the last save counted as a change, though a power loss after a day's rest leaves just that. It no longer stops sales.

## What was run

Real daemons had two ext4 disks each, which dropped or tore their unflushed writes. The power failed just after a sale, or 2 s after a kill, or just after the stamp and the echo had been synced in the burst.

| Put back | Before | After |
|---|---|---|
| The memo with its times, and the data in place | 13 of 15 served old data, and reported nothing | 15 of 15 were reported, and none served old data |
| The memo, beside a new disk | 15 of 15 were reported | The same |
| Nothing | | No alarm in 45 |

## What is left

Release 0.3.0 takes a trailing stamp for exact, so the gap is open if it makes the next start. So it is if the memo's file system is synced in the burst, loses its cache, and is mounted again in the same boot.
[K16](K16-restores-that-no-time-shows.md) and [K30](K30-a-chown-after-a-crash.md) stay as they were. Only a new inode for each save closes those, at 1 to 3 ms for each write.

## Tests

In `stamp.rs`, the last four. In the memo's own tests, `a_stamp_that_saves_no_longer_reach`, `no_file_stays_open`, `a_power_loss_at_the_first_sale_after_a_long_rest` and `a_stamp_that_cannot_be_written_is_replaced`.

## Cost

Nothing for a write. Three cases now pass for a restore, which errs on the safe side:

- Both disks stall or are frozen for over a second in a burst, and the machine goes down just as a write to the memo lands.
- The memo alone is touched after a power loss in a burst.
- The memo is put back, copied with its stamp or moved a second time, beside data that is current. That was reported before too, but the node sold on alone.
