# Q8: Long writes before a clean disconnect are dropped beside the depot's load

Status: fixed
Found by: an independent tester.

## How it showed

A client sent 60 writes of 1 MiB and disconnected cleanly, beside 15,000 small writes a second elsewhere. Up to 51 never took effect.

## Cause

The daemon holds long writes back while short ones pass. The node remembered only the last 4,096 writes, and took every block for overwritten if a write had waited for longer. A client that has gone cannot be asked.

## Fix

The daemon says how old its oldest waiting write is, and the node remembers all writes since then, up to 262,144. That is 17 s of the peak. A write that waits for longer is still dropped.

**Cost:** up to 12 MiB while long writes wait.

## Test

`a_write_that_the_driver_held_back_has_only_the_rivals_of_its_own_blocks`.
