# S8: After a long cut, a node that is behind answers nothing for seconds

Status: fixed
Found by: an independent test under load. A read waited 1.3 s at 18 million changed blocks, and 14 s at 180 million.

## Cause

Its clients waited for the feed's start, which follows all of the peer's marks. Each meeting sent all of those again.

## Fix

Reads go through the peer from the verdict on, the feed opens for that node's writes among the marks, a flap sends only its own marks, and marks cross up to ten times as fast. [long-meeting](../long-meeting.md) has the figures.

Tests: `a_node_that_is_behind_reads_its_peers_sales_before_all_the_marks_have_crossed`, `a_node_that_is_behind_writes_before_all_the_marks_have_crossed` and `a_flap_after_a_long_cut_sends_only_its_own_marks` fail without the fix. `make bench PART=meeting` times real daemons.
