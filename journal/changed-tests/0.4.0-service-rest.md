# Tests that changed with the rest of Q70 and U70

An independent tester checked these. The judge was too loose: it required neither a link nor a peer that was down or could start, ignored sales made while linked, and its early return skipped the check of the address.
`sales_that_the_daemon_cannot_see` was stricter. The tests of the address, `virtual_machine` and `hidden_processes` are rightly changed, and as strict.

| Test | Why it changed | What replaces it |
|---|---|---|
| `sales_that_the_daemon_cannot_see` | It was expected to fail, and the simulated runner now overhears such tills | It passes, for all three ways to meet. `sales_to_a_till_on_the_server_itself` is the old test, with tills that nothing sees |
| The simulator's judge: "stops, though it alone serves" | A seller now makes way for a node that was down | That is allowed only in a diverged pair, if its own tills need not have been told of a sale, and the peer's may have been |
| The runner's tests of the address | The seller would now be found by a ping, which would hide the rules that they test | Their seller drops pings. The assertions are the same |
| Installed: `virtual_machine` | The guest's serial line gave a till the last byte of an answer that an earlier one had not waited for. It read 43 as 11,008, and took 44 for a loss | The till skips that byte. The assertion is the same |
| Installed: `hidden_processes` | After `evicted_nbd_client`, that one's fence rightly refused its hidden client before the test had begun | It first lifts earlier fences. The assertions are the same |

## After two rules were undone

[Q350](../bugs/Q350-a-seller-stops-for-a-node-that-cannot-sell.md) and [Q351](../bugs/Q351-a-strangers-answers-pass-for-sales.md) undid the rules behind the first two rows. A review accepted these, but for the dropped cases in which the other node has sold. They are back, as `a_node_that_was_down_stands_by_if_the_other_has_sold`.

| Test | Now |
|---|---|
| The simulator's judge | Exactly as at ff637c7d. The allowance is gone |
| `sales_that_the_daemon_cannot_see` | Expected to fail, exactly as at ff637c7d. `sales_to_a_till_on_the_server_itself` would be the same test, and is gone |
| `a_node_that_was_down_goes_on_if_only_it_has_sold` | Expected to fail, with only the case that shows the bug |
| `somebody_sells_if_the_link_is_cut_as` | The same steps and assertion, under a new name |
| The two tests of `overhearing`; installed, `tills_over_udp` and `seller_that_was_down` | They went with the code, into [the patch](../../experiments/overheard-sales-and-making-way.patch) |
