# L5: a holder that opened after `accept` overwrites the sales that come back

Status: fixed
Found by: the review of fd06d48.

## How it showed

A node had sold through its peer. During a cut it accepted its old volume, and a new client opened that. The link came back, the volume switched under that client, and it wrote its cache over the sales. A machine that had been rolled back did the same.

## Cause

Every write of the node's clients was taken to be known to the present holder.

## Fix

The rule of [L4](L04-empty-under-a-holder.md). A client that opens while its node is alone knows only that node's volume. One that opened on a linked pair and has not written knows none of the acknowledged writes that a returning disk brings.

That goes for a reconnect too. A client that reconnects after a crash, with a write that reached only the peer, looks just like a new mount on a machine that was restored to the moment of that sale: the disks, the memo and the client's address are the same. The second must be fenced, so both are.

## Tests

`a_holder_that_opened_after_an_accept_does_not_overwrite_the_sales_that_come_back`, `a_holder_that_opened_on_a_rolled_back_machine_overwrites_no_sales_that_come_back`, `a_holder_overwrites_no_sales_when_the_peers_old_disk_comes_back_under_it` and `a_holder_overwrites_no_sales_when_its_nodes_newer_disk_comes_back_under_it`. All four were seen to fail without the rule. The original script now keeps the sale.

## Cost

A client that reconnects to a lone node after a crash, and does not send its unanswered write again before the nodes meet, is fenced if that write had reached the peer.

## Attempts that failed

Sparing a client that the node already knew, when it reconnected alone, let a rolled-back machine overwrite its last sale. The simulator showed that in several of 2,000 seeds.
