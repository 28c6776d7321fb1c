# U15: After promotions, the two nodes show different counts in `diff`

Status: fixed
Found by: a lead, followed with random walks in the simulator.

## How it showed

In 100 walks of six cuts each, with promotions, the two nodes disagreed 114 times. Neither ever left out a block that differed. One showed up to 24 blocks where 10 differed.

## Cause

Where marks prove nothing, a node compares its two versions by their slots. Equal data lies in two slots if it came to this disk twice, as in a copy and in a replica, and that is not the same on both nodes.

## Fix

What is shown leaves out blocks with equal checksums (`Versions::compare_checksums`). A copy's map still goes by slots, so nothing that is kept depends on a checksum of 32 bits.

## Test

`after_promotions_both_nodes_show_one_diff` failed before.

## Cost

One more pass over the map where the two differ. A copy's `changed_blocks` can be higher than `diff` and the preview of `resolve` had said. One differing block in four billion is not shown.
