# N72: the marks of a long trim outgrow the commit ring

Status: fixed
Found by: the simulator (57000483 `--restores`).

## How it showed

In a divergence after a restore, a node said that its disk had failed, with "a commit is larger than the ring". It did so again at every meeting.

## Cause

One slice of the peer's marks is logged in up to four sets. A trim of 95,000 blocks, in three runs, had become bitmaps, and took 24 KiB in each. A chunk was packed into runs only above 128 KiB. The simulator's ring has 96 KiB.
The real one has 8 MiB, which no single chunk can fill. Only the last round of marks, which is not sliced, could have had enough such chunks. That was not reproduced.

## Fix

A chunk is packed whenever it would take more than 4 KiB. The format is the same.

## Tests

The store's `a_long_run_is_saved_in_a_few_bytes_however_it_was_made` fails without the fix. So does the original seed, which passes with it.

## Cost

Each chunk above 4 KiB is copied and scanned when it is saved or sent. That was not measured.
