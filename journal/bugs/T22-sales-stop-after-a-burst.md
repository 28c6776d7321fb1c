# T22: Sales stop after a burst

Status: fixed
Found by: an independent test of the store under load.

## How it showed

No write was answered for 2 to 24 s, some seconds after the load had fallen. A diverged pair parted over it (K4). The checks missed it because the sweep is quick on tmpfs, and no test let a load fall beside a slow sweep.

## Cause

The log's limit fell with the load, below what the log held. The least ration then used up the rest before the lap ended.

## Fix

The log's length falls only as zones come free, and rationed writes may grow the log beyond it. They get half of what the sweep moves. If the log cannot grow, they get its spare room evenly over the rest of the lap.

The first attempt gave three times the spare room for each block still to move. That falls with the square of what is left, and a log that could not grow still stopped for 99 ticks of the model.

## Test

`crates/store/src/tests/bursts.rs`. Its first test passes without the fix too, and guards the shrinking of the log. On the real disk, the longest wait was 33 ms for one node, and 54 ms for a diverged pair, which no longer parted.

## Cost

After a burst the log can be twice as long, still within a fifth of the free space.
