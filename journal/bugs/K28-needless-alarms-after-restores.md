# K28: False divergences after an `accept` or a restore, and an unchecked memo (K31)

Status: open in part, as [a lesser bug](../../testing/limits.md#lesser-open-bugs); a backup from beyond the history is [a limit that no two nodes can avoid](../../testing/limits.md#limits-that-no-two-nodes-can-avoid)
Found by: a review of 0.2.0's own records. [N74](N74-needless-refusals.md) has both stories.

## After an `accept`: fixed

A follower whose watermark had been given up watched all of the leader's volume. That included the leader's form of a write which the follower had made again alone, so the leader counted it as written.
The follower knows which generation it has made again, and now leaves those writes out of the watch.

`a-false-divergence-after-an-accept` failed with 54 of its 64 seeds, and now fails with none.

## After two restores: fixed

The pair has become level with the leader's form of a write, and then a backup with the lone form is put back.
A first try only let the leader say that it had not written. The nodes then met again and again without a switch, since its form was no longer in doubt.

The hello names the writes that were made again, and the leader has receipts for them. If the peer lacks nothing else, it puts those back in doubt, until the next meeting. It then follows, and its switch has a proof.
`a-false-divergence-after-two-restores` failed with 21 of its 64 seeds, and now fails with none.

## What is left

`a-second-restore-widens-a-loss` has another cause. Its nodes remember only 8 generations, where real ones remember 4,096, and its backup is older than those. It fails with 36 of 64 seeds, and with none if they remember the usual number.
A bounded history cannot tell such a backup from one with a write that the peer never had, so both versions are kept.

By the code, the fix above does not help beside 0.2.0, or once a cut has caught a write during that resync.

## K31: no bug

An old memo beside an empty disk is reported, since the peer knows that this machine has had more. A failed disk had never been tried. It gives the same possible loss with no change to the code: `so_it_is_beside_a_failed_disk`.

## Cost

None is known.
