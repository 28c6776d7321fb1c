# Q209: A busy node drops one in twenty short writes that come just before a clean disconnect

Status: fixed
Found by: an independent tester.

## How it showed

An idle client sent one write and disconnected cleanly. Beside a load elsewhere on the volume, 32 to 48 of 800 such writes never took effect.

## Cause

If the node first saw the connection's end between a turn's reads and its requests, it read the write there, and gave it the date of the connection's previous read. Any write since then counted as newer.

## Fix

Those bytes get the time at which the socket was last seen empty, as all others do. **Cost:** none.

## Test

`a_last_request_is_not_dated_by_the_one_before_it`.
