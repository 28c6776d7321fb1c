# N411: A cut leaves a copy of a write that the follower has made again

Status: open in part, as [a lesser bug](../../testing/limits.md#lesser-open-bugs)
Found by: a storm on 500 machines. 58 pairs whose writer was the follower each got one copy of writes in flight, with no crash.

## Cause

The leader applies a forwarded write, and the cut comes before the follower learns its number. The follower makes it again alone. At the meeting the leader has a write that the follower never heard of, so rule 4 keeps its blocks. Nothing is lost, and no alarm is raised.

## Fix

A follower that was restored to before a sale looks the same, and there the copy is all that is left of the sale. So the hello names, by id, each forwarded write that its node has made again and that its volume still has (`versions/remade.rs`). The old leader finds them among its receipts, and keeps no copy of those if it follows. This was K27.

## Test

`a_forwarded_write_that_is_made_again_alone_leaves_no_copy`, which was expected to fail, and `a_write_that_is_made_again_leaves_no_copy_although_both_nodes_restart`.

## Cost

A new field in the hello, and a note in the store, which 0.2.0 ignores. The copy is still made beside 0.2.0, or if the pair has diverged. No fix was tried for that, since either side may then win.
