# L9: `accept` starts a blank volume beside a peer that has the data

Status: fixed
Found by: the review of fd06d48.

## How it showed

One node had a new disk, and the other a restored one. They were linked, and both advised `accept`. On the empty node that began a blank volume, which answered zeros
for every sale, and the two could never mirror again.

## Cause

An emptied node lacks its stamp, so it counted as outdated, and `accept` adopted whatever it had. Nothing looked at what the peer had just said of itself.
A half-filled node adopted its blank volume in the same way.

## Fix

`Node::acceptance` works out what `accept` would do, before anything is shown. If that is a blank volume, `may_start_blank` refuses it:

- beside a linked peer that has data, even on a disk that is outdated or out of service, since that may only hang;
- while the node is still looking for its peer, or meeting it;
- beside a linked node that is not its peer.

Otherwise the command needs `--blank`, and `--blank` is refused where no blank volume would begin. Each refusal comes before anything is printed as accepted, and names the next step.
Two half-filled nodes may still start blank, since neither has a volume. Their partial replicas are kept.

The refusal at first left no way forward for a half-filled node with writes of its own, beside a peer that had gone back. The simulator found that, and it was mended with R11.

## Tests

- With real daemons, in `as_shown.rs`: `accept_starts_no_blank_volume_beside_a_peer_that_has_the_data` and `a_yes_to_a_loss_starts_no_blank_volume_and_without_its_flag_nothing_does`. Both fail with the binary of fd06d48.
- Simulated, in `as_shown.rs`: `no_blank_volume_is_begun_beside_a_peer_with_an_old_disk` and the three `nor_` tests after it. All four fail if the refusal is taken out.

Both original cases pass.

## Cost

A script that starts a blank volume needs `--blank`. If the only disk with data has failed for good and its node is still linked, the operator must first attach an empty disk there, or stop that node.

## Changed tests

`an_operator_can_start_a_blank_volume_when_both_disks_are_gone_for_good` now passes `--blank`, and first checks that it is refused without. The rest of it is unchanged.

`an_empty_node_may_start_afresh_if_its_peers_disk_has_failed`, which was written for a first form of this fix, demanded a blank volume beside a peer whose failed disk has the data. Its purpose was that the
operator has a way out. As `an_empty_node_may_start_afresh_once_its_peers_failed_disk_is_replaced` it demands the refusal, follows its advice, and then demands that `accept` works and the pair connects.
