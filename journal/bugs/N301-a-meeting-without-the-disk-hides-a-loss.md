# N301: A possible loss goes unreported if the nodes first meet while the seller's disk is out

Status: fixed
Found by: reading what [carried commits](../carried-commits.md) had changed.

A node loses power at a reply, its disk dies, and its peer's whole machine goes back to just before that sale. That is a possible loss, if the peer says that it was down.
But it is judged only once the seller has a disk again, and the peer had stopped saying so after their first meeting. The sale was gone with no report.
An `accept` on the peer, while it was alone, ended that statement too.

**Fix.** A node says that it was down until the pair has been level. And a write stays unsure until the watermark has it, or the volume has dropped it.

The first fix ended both at the first meeting of the two disks. An independent review broke that: the seller's disk could die between that meeting and the peer's fetching, and 83 of 150 such cases lost the sale in silence.
It let [N300](N300-a-restored-holder-beside-a-crashed-peer.md)'s holder in too, if the first meeting was cut short.

**Test.** `a_last_sale_is_a_possible_loss_although_the_nodes_first_meet_while_its_disk_is_out` and `a_last_sale_is_a_loss_if_its_disk_dies_before_a_restored_peer_has_fetched_it` fail without the fix.
