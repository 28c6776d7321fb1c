# N210: A full disk refuses sales for a second, although it has free slots

Status: fixed
Found by: a change of timing, which showed that a simulated test had a lucky seed.

## How it showed

Both disks are full, and the second node's copy has given up its surroundings. After some 40 to 64 more sales, the next fail with ENOSPC, with 15 of 40 seeds. They work again at the store's next try, a second later. Nothing is lost. 74529b7 does the same with 26 of 100 seeds.

## Cause

In the run that was traced, the journal outgrows its reserve, and so does the dump that was to start it afresh. While its checkpoints are refused the store takes no write (`Store::room`), and it tries again only after a second.
The simulator's reserves are 32 blocks each, and its dumps have frames of 64 bytes. So each commit that was made during a dump became a frame of its own, of two blocks with its parity, and a busy dump outgrew the reserve.
A daemon's frames hold 256 KiB, so it could not fail in this way.

## Fix

Those commits are gathered into frames of at least a block's worth.
With frames of 64 bytes, the dump of a sparse volume can still outgrow the reserve by itself. Only the simulator has those.

## Test

`the_room_that_a_copy_gives_up_serves_sales_without_a_pause` was expected to fail. It now passes, also with nine other shifts of its 40 seeds.
