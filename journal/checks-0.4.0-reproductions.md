# The reproductions of 0.3.0's bugs, run again

The scripts that found the T and U numbers ran once against 4b159328, on a busy machine. 67 of 96 found nothing. 25 were skipped for lack of guests. The first three below are [outdated](checks-0.4.0-promises.md#the-earlier-bugs-scripts), as before. T22's was left out, since it needs 25 GiB of disk.

| The others | Outcome |
|---|---|
| T26, a second restart | It expects the old rule for two sellers, which was [replaced](two-sellers.md) |
| T47, a dead holder | It cannot set up, since its client has no ticket |
| U7, a salvage | It cannot set up: the store now repairs that damage from its twins, and starts |
| U10, a distant disk | **It failed:** one write waited 2 s. The machine had a load of 60, so that may not be the product's doing |

## Fresh schedules

36,000 of nine kinds ran on 7f238e7e. One failed, with a needless `NoSpace`: seed 31000000303247 of `--holds --with trims,impatience`. The only writer leaves its peer 0.3 ms before its own disk
is full, which by the trace is [K43](bugs/N234-the-only-writer-leaves-as-its-disk-fails.md).
