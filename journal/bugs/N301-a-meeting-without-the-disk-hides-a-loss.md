# N301: A possible loss goes unreported if the nodes first meet while the seller's disk is out

Status: fixed
Found by: reading what [carried commits](../carried-commits.md) had changed.

A node loses power at a reply, its disk dies, and its peer's whole machine goes back to just before that sale. That is a possible loss, if the peer says that it was down.
But it is judged only once the seller has a disk again, and the peer had stopped saying so after their first meeting. The sale was gone with no report.
An `accept` on the peer, while it was alone, ended that statement too.

**Fix.** A node says that it was down until the two have met with both their disks.

**Test.** `a_last_sale_is_a_possible_loss_although_the_nodes_first_meet_while_its_disk_is_out` fails without the fix.
