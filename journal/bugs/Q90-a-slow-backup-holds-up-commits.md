# Q90: A backup over a narrow link holds up commits, or is closed as stalled

Status: fixed
Found by: an independent tester.

## How it showed

Beside a tuned `nbdcopy` over 100 Mbit/s, the holder's commits waited up to 19 s. Five plain ones were all closed within seconds.

## Cause

Replies that a slow reader had yet to take used up the one quota, and the holder's next long write queued behind them. Whoever then moved under 1 MiB a second was closed.

## Fix

[Readers have a pool of their own](../client-bounds.md), and their long reads are made in pieces. A reader is closed only if it has taken nothing for 2 s while another holds nothing and waits.
In the tester's scripts, the slowest commit took 0.2 s, and no backup failed. Nor did one of five with 32 connections each over 10 Mbit/s, in 25 s.

**Cost:** a long read now comes in several chunks, and each counts as a read in the metrics. A client without structured replies still gets it whole, so a slow one delays other long reads of that kind.
The pools are smaller, so a crowd that takes no replies delays other readers for longer: about 60 of it are closed every 3 s.

## Test

`backups_that_take_their_time_hold_up_no_sale_and_are_not_closed` failed before. `a_reader_makes_progress_however_slowly_it_takes_its_replies` has the rule, and `a_long_read_comes_in_aligned_pieces` the protocol.
No test in `make test` has a narrow link.
