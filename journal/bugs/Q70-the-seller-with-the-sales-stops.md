# Q70: Of two sellers, the one with the sales stops

Status: fixed for tills on other machines. For one on the server itself, `sales_to_a_till_on_the_server_itself` is expected to fail
Found by: an independent tester, on installed guests, and the scenarios `frozen_in_a_cut` and `suspended_in_a_cut`.

## How it shows

A seller made 300 sales in a cut. Its cable to the tills was then out, and a restart of its network service took the address. When the cable was back, it stopped for a standby that had sold nothing.
A standby that had sold also stopped for a sleeper's writes in flight (U541), and a quiet seller for a standby's housekeeping. Those sales left the live database, and stayed in the loser's version.

## Cause

The nodes compared writes, which are not sales. And a seller that found its address taken called that a failure, so nothing was compared at all.

## Fix

The nodes count lone writes that a client got an answer for, and one such sale outweighs any number of writes. [The design](../two-sellers.md#counting-sales) has the options, and what is still not seen.
The runner overhears the answers that the daemon cannot see. A seller without a sale makes way for a linked node that has some, and was down as they met.
Only a start asks whether the address is free. A seller takes it back without asking, during a long start and after a refused move too, and the counts then decide.

## Test

The simulator's judge counts what the tills were told, and `--with tills` adds rooms without a till, housekeeping and early sales. `a_few_sales_outweigh_any_housekeeping`, `a_sleepers_writes_do_not_outweigh`, `earlier_failures_do_not_stop`.
On real daemons, `a_few_sales_outweigh_writes` and `a_till_that_connects_for_each_sale`. `a_seller_takes_its_address_back`; installed, `replugged_seller`.
For the rest: `sales_that_the_daemon_cannot_see`, `answers_over_udp`, `a_node_that_was_down_goes_on`, `somebody_sells_if_the_link_is_cut_as`; installed, `tills_over_udp`, `seller_that_was_down`.

## Cost

While the pair is not level, the seller reads the TCP table ten times a second, and saves its record once a second. The note and the record have new optional fields. Beside an earlier build, writes decide as before.
Meanwhile the kernel also runs a short filter on each packet, for the runner. To make way for a node that was down costs a stop and a start. If that start keeps failing, nobody sells until an operator answers `NOT_SERVING`.
A seller that takes its address back shares it with its rival for a few seconds.
