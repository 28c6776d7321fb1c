# Q480: A starting node gives the newest data with the size from before a `grow`

Status: fixed for a start; open for a pause
Found by: an independent tester. 829a8b69 has it too.

## How it showed

A node crashed in a `grow` after its peer had grown, or its whole machine was rolled back to before one. `nbdcopy` opened it as it started. The reads waited for the meeting and got the newest data, but only of the old size, and the copy exited 0 without the sales in the new part.

## Cause

[T56's fix](T56-the-old-size-on-a-new-server.md) closed such clients only on a node that knew its disk to be empty or old.

## Fix

A node also closes them if it learns of the growth while it is still looking for its peer.
To close them at every growth that a meeting brings was weighed. That would take the device from a seller whose link had only failed in the middle of a `grow`.

A node that has ended its search answers as in any cut, and its clients keep their size, as those from before any growth do.

## What is left

The same happens if the node that is asked to grow stands still within that command's round trip, and the client opens it as it wakes. Another independent tester showed that in 7 of 8 tries.
The first rule covered it, but [closed the seller too](Q483-a-pause-in-a-grow-closes-the-seller.md). To close only the clients that opened during the search has not been tried, and there is no test.

## Test

`a_starting_node_serves_no_client_that_it_has_told_the_size`.

## Cost

Such a client must open the volume again.
