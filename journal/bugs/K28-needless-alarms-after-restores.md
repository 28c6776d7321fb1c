# K28: False divergences after an `accept` or a restore, and an unchecked memo (K31)

Status: open in part
Found by: a review of 0.2.0's own records. [N74](N74-needless-refusals.md) has both stories.

## After an `accept`: fixed

A follower whose watermark had been given up watched all of the leader's volume. That included the leader's form of a write which the follower had made again alone, so the leader counted it as written.
The follower knows which generation it has made again, and now leaves those writes out of the watch.

`a-false-divergence-after-an-accept` failed with 54 of its 64 seeds, and now fails with none.

## After two restores: open

The pair has become level with the leader's form of a write, and then a backup with the lone form is put back. The rule above does not help: 21 of the 64 seeds of `a-false-divergence-after-two-restores` fail with or without it.
`experiments/made-again-is-not-written.patch` lets the leader say that it has not written. It then follows, and the nodes meet again and again without a switch, since its form is no longer in doubt. The history would have to say that two numbers are one write. That was not built. Both versions are kept.

## K31: no bug

An old memo beside an empty disk is reported, since the peer knows that this machine has had more. A failed disk had never been tried. It gives the same possible loss with no change to the code: `so_it_is_beside_a_failed_disk`.

## Cost

None is known.
