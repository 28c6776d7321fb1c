# N183: A loss is not reported if an outdated disk went further than its stamp

Status: fixed
Found by: the simulator, in a variation of [N181](N181-a-life-that-was-never-level.md).

## How it showed

A made two sales alone. Its machine went back to between them, and the pair went on from there. A's disk with both sales came back beside the newer memo, and the pair diverged.
Then A's disk was emptied, and B's went back to before the divergence. The second sale was gone, and no loss was reported, although B's memo had been there throughout.

## Cause

`watch_what_peer_has_shown` left a generation to the peer's stamp if the stamp had any write of it. But the stamp beside an outdated disk may be of another life, which left that generation earlier.

## Fix

If the peer's disk lacks its stamp, each lone write that it has beyond the stamp is watched.

## Tests

The story `an-outdated-disk-went-further-than-its-stamp.txt` fails without the fix, with 8 of its 64 seeds. None of 6,000 variations fails with it.

## Cost

Nothing shows whether the last write on an outdated disk was answered. If it was not, and it goes, it may now be reported as a loss.
