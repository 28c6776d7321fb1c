# W4: in a cut, the standby's export replaces a newer image

Status: fixed

## How it showed

The holder sold through a cut, and exported. The standby's `export --overwrite` then warned, replaced that image with its older volume, and exited 0. A stopped node did the same.

## Cause

[N12](N12-export-in-a-cut.md) chose a warning, since the seller's backups had to go on, and a node was thought unable to tell that it is the seller.

## Fix

It can tell that it was, when the two last mirrored. The node judges that at the image's own moment (`node/instants.rs`), in place of the command's reading of two reports. See [backups](../backups.md).

Both nodes could still give backups: if both wrote as the cut began, or after a plain `accept` on the standby. They now agree by a message (`baton.rs`), and only `accept --backups` overrides that.

The image from before a possible loss was first told only by its time, and got a random name. So exports in the second of the loss, or by a clock that is behind, each kept another. It is now named after the loss.

## Tests

`in_a_cut_only_the_holders_backups_go_on_even_if_the_standby_takes_over`, `in_a_cut_a_shared_volume_is_backed_up_by_the_node_that_wrote_last_before_it`, `a_holder_that_has_died_replaces_no_backup_until_the_loss_of_its_peer_is_accepted`, `a_standby_that_holds_after_an_accept_gives_backups_only_on_an_operators_word`, `a_cut_amid_both_nodes_writes_leaves_backups_to_at_most_one`, `a_node_that_has_yet_to_notice_a_cut_gives_no_backup`.

## Cost

A stopped node, a standby that has taken over, and a holder that has restarted in a cut need a new file, `--salvage` or, if they run, `accept --backups`. If both nodes' clients are writing at a cut, perhaps neither gives backups.
