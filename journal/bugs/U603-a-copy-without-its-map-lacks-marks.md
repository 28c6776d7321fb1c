# U603: A copy whose map has yet to come lacks marks

Status: fixed
Found by: seed 52000000230044 of `--switches --with trims`.

## How it showed

A node promoted a copy during a divergence. Its peer's replica then stood in for the volume that was set aside. On that peer, `x-twinvol:changed` called a changed block of the new copy unchanged.

## Cause

Only the node that made the copy has its marks. Until they had come, the peer answered from its replica's.

## Fix

Until then, every block counts as changed, just as a missing block counts as data.

## Test

The story `the-marks-of-a-copy-without-its-map`, which failed with all its seeds.
