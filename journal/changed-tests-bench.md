# Changed tests: the benchmark and the storm

For [fetch, then switch](fetch-then-switch.md). The two short storms in `crates/storm/tests` are unchanged, as are every schedule, seed and load.

| Where | Before | Now | Why |
|---|---|---|---|
| Storm: "no pair needs a full copy" | Read "adopted generation ... to receive ... to send" in the writer's log | Reads "resync: ... to send" in both nodes' logs, against the same bound | Only the sender logs an amount now |
| Storm: the log parser's unit test | A log with "adopted generation" | The same story in the new lines | That line is gone, and the amount follows "mirroring" |
| Storm: "history is at most 32 generations" (a target) | The length of `history` in `status` | A split or a kill adds at most 4 to `remembered_generations` | The design remembers 4,096. `status` lists only 32, so the old check could not fail. The bound itself is no longer reached in a storm |
| Storm: "meetings interrupted" (a count) | Left out cuts of a diverged pair, which was never mirroring | Counts every link lost before mirroring | A diverged pair mirrors |
| Storm: two new promises | | A diverged pair's replicas become whole; `resolve` then moves no data | |
| Benchmark: `large --cases fork` | Timed the write that made a target go back | Removed. `switch` times what replaces it | Nothing goes back |
| Benchmark: `cycle` and `full` | `resolve` straight after the verdict, or 4 s later | They first wait for whole replicas, as a phase of its own. In `cycle` it has the same latency targets as the rest | The data moves before the decision |
