# T75: A kept device on a failed disk stops all sales

Status: open
Found by: an independent test of the service's fixes.

## Cause

With T9's fix, `could_open` withholds consent while the device is kept, even from a node that cannot start.

## Fix

None has been tried.

## Test

T75 in `testing/open-bugs/scripts.txt`, expected to fail.
