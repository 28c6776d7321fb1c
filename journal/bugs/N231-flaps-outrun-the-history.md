# N231: A loss is reported when the whole history turns over within one resync

Status: open
Found by: a random schedule, once [carried commits](../carried-commits.md) had changed the timing. It is older: 9 of 1,200 neighbours of its story show it before that change, and 10 after.

## How it shows

With a history of 8 generations, an outdated node is being resynced through flaps and kills, while both nodes' clients write. The pair then reports a loss, and may keep a needless partial copy. The oracle finds every acknowledged write in the volume. It has not been seen with the default of 4,096 generations.

## Cause

Not traced to the end. The replica can no longer be proved to be within its source, presumably since a generation between them has been forgotten. Two short stories that were written on that guess, with a feed whose start is never confirmed, do not show it.

## Test

`flaps_that_outrun_the_history_raise_no_false_loss` is expected to fail. No fix was tried.
