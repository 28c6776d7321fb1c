# N421: Writes wait while the files grow

Status: fixed
Found by: the benchmark, with a database's traffic.

## How it shows

About 9 s into a load on new blocks, all writes wait once for 70 to 290 ms with a node on tmpfs. One run on a busy host had 600.
They also wait for 10 to 40 ms whenever the log shrinks on ext4, or grows on tmpfs.

## Cause

A visit took up to 57,000 slots at once, while their blocks kept their claims on as many more. So the margin was gone before any growth had begun.
And `fallocate` locks the file, for a time that grows with the length of a punch, and on tmpfs of a reservation.

## Fix

A visit takes 256 slots a turn, and waits while the slots grow. Punches go in pieces of 4 MiB, and all on tmpfs in pieces of 256 KiB.
A write of over 16 MiB keeps its slots between its pieces. [lived-in](../lived-in.md#waiting-for-growth) has the figures.

## Test

`no_write_waits_for_slots_while_a_large_visit_has_taken_its_own` and `a_long_write_keeps_its_slots_from_one_piece_to_the_next`.
