# A contested write may fail in a long stall

An independent tester agreed that the old test was wrong, and noted that one line of the log can serve for several failed writes.

`tcp_clients_that_all_write_one_block_starve_no_bystander_after_short_stalls` failed once in CI. A write got EIO, and its node logged that it had stood still.

The test was wrong. It means to pause a node for 20 ms, but the pause lasts until every thread of two daemons has stopped, and a thread in a sync stops only after that.
From 350 ms on, which is half of `link_timeout`, G38 requires the node to fail a write whose block the peer has written since. The test forbade that.

It now takes an EIO only if all of these hold:

- The node's bystander, which writes another block, had a gap of 350 ms or more during that write.
- The node logged that it stood still.
- No node failed a write for want of a sign of life.

The load, the stalls and the other demands are unchanged. With twelve stalls of over 0.45 s added from outside, three of the four nodes failed writes, and the new form passed.
