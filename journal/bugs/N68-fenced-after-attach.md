# N68: a holder is fenced without need when its disk is attached again

Status: fixed
Found by: the simulator (44011613 `--holds`).

## How it showed

A client opened an exclusive volume while the disk hung. `attach` of the same disk fenced it, though the volume had gained nothing.

## Cause

The holder's cache named only the volume's last generation. That had never become durable, so nothing showed any more that the earlier ones were in the cache.

## Fix

A new cache names the last 16 generations, as one that has followed the volume already did (`Cache::new`).

## Tests

The story `fenced-after-the-same-disk-is-attached` fails with all 64 seeds without the fix. With it none fails, nor does any of 2,000 neighbours.

## Cost

The memo is up to 16 stamps longer.
