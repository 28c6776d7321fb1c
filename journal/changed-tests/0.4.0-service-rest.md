# Tests that changed with the rest of Q70 and U70

These are not yet checked independently.

| Test | Why it changed | What replaces it |
|---|---|---|
| `sales_that_the_daemon_cannot_see` | It was expected to fail, and the simulated runner now overhears such tills | It passes, for all three ways to meet. `sales_to_a_till_on_the_server_itself` is the old test, with tills that nothing sees |
| The simulator's judge: "stops, though it alone serves" | A seller now makes way for a node that was down | That is allowed only in a diverged pair, if its own tills need not have been told of a sale, and the peer's may have been |
| The runner's tests of the address | The seller would now be found by a ping, which would hide the rules that they test | Their seller drops pings. The assertions are the same |
| Installed: `virtual_machine` | The guest's serial line gave a till the last byte of an answer that an earlier one had not waited for. It read 43 as 11,008, and took 44 for a loss | The till skips that byte. The assertion is the same |
| Installed: `hidden_processes` | After `evicted_nbd_client`, that one's fence rightly refused its hidden client before the test had begun | It first lifts earlier fences. The assertions are the same |
