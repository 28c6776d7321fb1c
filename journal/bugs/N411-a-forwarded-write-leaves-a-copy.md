# N411: A cut leaves a copy of a write that the follower has made again

Status: open
Found by: a storm on 500 machines. 58 pairs whose writer was the follower each got one copy of writes in flight, with no crash.

## Cause

The leader applies a forwarded write, and the cut comes before the follower learns its number. The follower makes it again alone. At the meeting the leader has a write that the follower never heard of, so rule 4 keeps its blocks. Nothing is lost, and no alarm is raised.

## Why it stays

A follower that was restored to before a sale looks the same, and there the copy is all that is left of the sale. To tell them apart, the follower would have to name in its hello each forwarded write that it has made again, and prove that its volume still has those. That is a new way for a version to be dropped, and was not built.

## Test

`a_forwarded_write_that_is_made_again_alone_leaves_no_copy`, which is expected to fail.
