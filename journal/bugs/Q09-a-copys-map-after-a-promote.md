# Q9: A copy's map lacks blocks on the other node after a `promote`

Status: fixed
Found by: an independent tester.

It is [U603](U603-a-copy-without-its-map-lacks-marks.md), which has the cause, the fix and the test. The tester's script passes.
