# H11: A node whose disk hangs while separated or diverged never answers

Status: fixed
Found by: the review of fd06d48.

## How it showed

The node said `failed` and `DISK_HUNG`, but a write had no answer after 45 s. The documents promise an error.

## Cause

`unusable_disk` told requests to wait for a hung disk, without a limit, and writes that were already logged were not failed.

## Fix

A hung disk is treated like a failed one: the node serves through its peer if it can, and otherwise gives EIO. It still takes the disk back as soon as that answers. The log says that the disk hangs, also when there is no link to lose.

## Tests

`a_node_whose_disk_hangs_while_it_is_separated_or_diverged_gives_errors` and `a_shorter_stall_costs_no_error` in the simulator, and `a_disk_that_hangs_with_no_peer_in_reach_gives_errors_until_it_moves_again` with real processes.
The first fails on fd06d48. The original case now gets EIO after 5 s.

## Cost

A hang of more than `disk_timeout` that used to cost only time now gives errors, which makes a file system go read-only. A site whose disks stall for longer should raise `disk_timeout`. A write that has failed in this way may still take effect.

That cost was too high: see [S1](S01-a-stall-of-the-last-disk.md).
