# N114: A dead TCP client's write lands on a newer one that a resync brought

Status: fixed
Found by: an independent tester of the fix of [N97](N97-a-dead-tcp-client-passes-for-alive.md).

## How it showed

Readers had used up b's quota, so a TCP client's write waited unread, and that client died. The link was cut, and a's client wrote the same block alone. After the resync the readers ended, and the dead client's write was applied on both nodes.
An acknowledged write was lost in 5 of 5 runs, also on 72656f3. No node was paused.

## Cause

`Unseen` heard of the peer's writes only through the feed, so it knew nothing of what a switch brought. The write was not late, since its node never stood still. And the leader did not ask, since the follower had seen the whole feed when it forwarded the write.

## Fix

Whenever the volume may have changed outside the feed, every older TCP write needs proof that its client is still there (`Unseen::lost_track`). That is so at a switch or a merge that brings the peer's writes, at `attach`,
when a node begins a session as follower or guest, and when its feed begins, since the leader writes alone until then. `promote`, and an `accept` that replaces the volume, close the clients anyway.

## Tests

`a_write_that_waited_for_the_quota_during_a_resync_does_not_land_late` has real processes, and fails without the fix. The original case now loses nothing. `unseen.rs` among the simulator's incidents has a guest, `attach`, a merge and the start of a feed. Each of those fails without its own call of `lost_track`. The random schedules have no TCP.

## Cost

A TCP write that is pending at one of those moments waits for its client's acknowledgement, whatever its blocks. That takes one of the four bytes that can go ahead of its reply, so a write that stays unanswered through several sessions can fail. That is [N139](N139-a-tcp-client-can-be-asked-only-four-times.md).
To ask only if the leader has others' writes was considered and not built. A follower leaves the leader's writes to the leader's question ([N120](N120-tcp-writers-of-one-block-starve-each-other.md)), which is safe only because each new session needs proof anyway.
