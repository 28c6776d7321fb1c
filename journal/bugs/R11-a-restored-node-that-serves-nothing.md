# R11: a restored node fails every request while `status` says that it sells; the advice leads nowhere

Status: fixed
Found by: the review of fd06d48.

## How it showed

A loser's disk was restored from before `resolve`. It gave EIO for everything, while `status` said "Both still take writes", with no `OLD_DISK`, and `resolve` let the backup win without a word.
After both disks were restored, the advice was to run `accept` "on the node whose data is to be used". On the one with the earlier backup that changed nothing.

## Cause

`OLD_DISK` was shown only without a link. The texts for a divergence and a refusal did not look at the nodes' standings.

## Fix

`OLD_DISK` is shown whenever an old disk is the reason why a node serves nothing, with advice for the case. Both nodes of such a divergence say which one does not serve. `resolve` and `fleet resolve` say when the winner is an old disk.
A refusal names the node that would lead, by the verdict's own order, so both nodes give the same advice, before and after an `accept` on the other one. A disk that is out gets advice of its own.

A half-filled node whose clients wrote through a peer that then went back had no way out at all. `accept` on it now records the loss of those writes, which its partial copy still holds, and has it filled afresh.

Such a node still serves nothing until an operator decides. To serve it through a peer from which it has diverged would be a new feature.

## Tests

`a_restored_loser_says_that_it_serves_nothing_and_resolve_names_the_old_disk` and `after_both_disks_are_restored_the_advice_names_the_node_to_accept_on`, with real processes.
In the simulator, `a_half_filled_node_whose_sale_the_restored_peer_lacks_is_filled_afresh_after_an_accept` and the story `half-filled-beside-a-restored-peer`.

The two incidents fail on fd06d48, and the simulator's test with its fix taken out. Both original cases now pass.

## Attempts that failed

To call that last pair diverged needs one line. But the half-filled volume could then win, or become a copy that passes for whole, with zeros in place of the data. The oracle objected, rightly.

## Cost

None. The JSON has two more fields.

## Changed tests

After an `accept` on a linked, half-filled node that is not following, the oracle no longer expects its writes in its volume. It still expects them in some version on its disk. The story `half-filled-beside-a-promotion` plays that.
