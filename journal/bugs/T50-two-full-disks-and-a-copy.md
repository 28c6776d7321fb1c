# T50: Two full disks and a copy: a trim brings no sale back

Status: open
Found by: an independent test of full disks.

## Cause

A trim of blocks that the copy has too frees nothing on its keeper, which is K9. A trim of newer data did bring sales back, also with 0.2.0. The first report had no script, and had power losses where this has kills, so it may have a further cause.

## Fix

None has been tried.

## Test

T50 in `testing/open-bugs/scripts.txt`, expected to fail.
