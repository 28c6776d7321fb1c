# A comparison's sales, and the driver's hashes

| Test | What has changed | Why |
|---|---|---|
| `comparisons::sales_go_on_while_a_promoted_copy_is_compared_*` | It runs without the simulator's rare tenfold delays, and allows a sale 6 ms in place of 8. Its seeds and its counts of sales are the same | It failed in both twins at b54ad393. In a trace of the same failure on a trial build, the sale took 8.4 ms: 4.5 for one write of its commit and 3.0 for the leader's save, and it waited for nothing else. With 66 runs, some sale draws two such delays. Its sibling was [changed in the same way](0.4.0-base.md). A second check found that the map was then no longer tried beside rare delays. So `rare_delays_keep_no_sale_out_*` runs the old seeds with them, and judges the map |
| The host's `disk::tests::the_ring_reads_back_*` and `the_threads_read_back_*` | Each outcome must have its blocks' hashes too. The data is compared as before | The disk's threads [now append them](../off-the-loop.md) |
