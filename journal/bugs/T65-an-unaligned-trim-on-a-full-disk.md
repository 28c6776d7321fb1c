# T65: An unaligned trim fails on a full disk

Status: open
Found by: an independent test of the clients.

## Cause

Its two edge blocks need room, and the whole request fails before its middle has freed any.

## Fix

None has been tried.

## Test

T65 in `testing/open-bugs/scripts.txt`, expected to fail.
