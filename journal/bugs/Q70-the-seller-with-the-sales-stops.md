# Q70: Of two sellers, the one with the sales stops

Status: fixed for tills that reach a member by TCP, while both nodes are up. `sales_that_the_daemon_cannot_see` and `a_node_that_was_down_goes_on` are expected to fail
Found by: an independent tester, on installed guests, and the scenarios `frozen_in_a_cut` and `suspended_in_a_cut`.

## How it shows

A seller made 300 sales in a cut. Its cable to the tills was then out, and a restart of its network service took the address. When the cable was back, it stopped for a standby that had sold nothing.
A standby that had sold also stopped for a sleeper's writes in flight (U541), and a quiet seller for a standby's housekeeping. Those sales left the live database, and stayed in the loser's version.

## Cause

The nodes compared writes, which are not sales. And a seller that found its address taken called that a failure, so nothing was compared at all.

## Fix

The nodes count lone writes that a client got an answer for, and one such sale outweighs any number of writes. [The design](../two-sellers.md#counting-sales) has the options, and what is still not seen.
Only a start asks whether the address is free. A seller takes it back without asking, during a long start and after a refused move too, and the counts then decide.

Two more rules were built and undone, since each caused a bug. The runner overheard the answers that the daemon cannot see ([Q351](Q351-a-strangers-answers-pass-for-sales.md)), and a seller made way for a node that was down ([Q350](Q350-a-seller-stops-for-a-node-that-cannot-sell.md)).

## Test

The simulator's judge counts what the tills were told, and `--with tills` adds rooms without a till, housekeeping and early sales. `a_few_sales_outweigh_any_housekeeping`, `a_sleepers_writes_do_not_outweigh`, `earlier_failures_do_not_stop`.
On real daemons, `a_few_sales_outweigh_writes` and `a_till_that_connects_for_each_sale`. `a_seller_takes_its_address_back`; installed, `replugged_seller`.

## Cost

While the pair is not level, the seller reads the TCP table ten times a second, and saves its record once a second. The note and the record have new optional fields. Beside an earlier build, writes decide as before.
A seller that takes its address back shares it with its rival for a few seconds.
