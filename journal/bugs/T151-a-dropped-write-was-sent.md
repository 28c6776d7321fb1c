# T151: A start drops an unreadable write that a resync had sent, and a false loss is reported

Status: fixed
Found by: one seed of the story of [T116](T116-a-blind-start-drops-commits.md), after that fix.

## How it shows

The source of a resync loses power within a write, which it has sent and not answered. Its start cannot read that
write's data. At the meeting it counts as outdated, and a loss is reported. Its volume is kept as a copy.

## Cause

The start drops that commit as torn, for [T5](T05-a-torn-sector-costs-the-older-block.md). But such a write is sent only
once it is durable, so the peer takes its absence for a restore.

## What was weighed

Keeping the commit if the memo says that it may have been sent. That save runs beside the commit, so a torn sector would
again cost the older sale under it, which is worse. The meeting would have to learn that the start had guessed. That was not built.

Sending such a write only once a later commit vouches for it passed the test, and broke others: see [N310](N310-bad-sectors-under-the-next-commit.md#a-second-attempt).

## Test

`an_unanswered_write_that_a_start_cannot_read_does_not_outdate_its_disk` was expected to fail. Since later changes to
the meeting, the first fault that it shows is a needless partial copy on the peer.

## Cost

None.

## The fix in 0.4.0

A write goes to a replica only once [a save of the memo names its commit](../named-commits.md). That costs it one more sync.

The same false loss had a second way, which the first patch left: the message `Saved` told the peer of a lone write as soon as the data
disk had it. It now goes with the write's reply, and the one at a session's start leaves out the writes that are still unanswered.
`a_guest_hears_of_no_write_that_a_start_may_drop` and `a_peer_that_is_behind_hears_of_no_write_that_a_start_may_drop` failed before that.
