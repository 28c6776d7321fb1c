# U130: A start waits until a half-made twin is given back

Status: fixed
Found by: the benchmark, in which a killed node took 15 s to be level again, where 0.3.0 took 2.

## How it showed

Only on a lived-in volume, and in proportion to its size: 0.8 s on a fresh one, and 3.6 s at 1 TiB. The node's log showed a resync of 0.3 s.
The rest passed before it had opened its store.

## Cause

A forged store is of format 7, so it was still converting when it was killed. A start of such a store punched out its twin files first.
The map's twin is as long as the map, 9 GB for 4 TiB, and a punch goes in small pieces with pauses, so as not to hold up commits.
Any node that crashed in the minutes after its upgrade would have sold nothing for that long.

The first guess was the sweep, which follows the writes by 15 s. That was a coincidence. A profile of the start showed the punch.

## Fix

A start clears only the log's twin, which is 3 MiB and has the third superblock. The others are given back while the node runs, before it converts again.

## Test

`a_start_leaves_the_space_of_a_half_made_twin_for_later`.
