# Tests that changed with U73

| Test | Why it changed | What replaces it |
|---|---|---|
| Installed: `frozen_in_two_cuts` | Its till is closed, so it asked that a bare recovery of 107 writes stop a seller with 5. That is [U73](../bugs/U73-a-recovery-outweighs-a-quiet-seller.md) itself | The standby makes 100 sales while its other unit hangs. The assertions and limits are the same. `quiet_seller` is new, and has the other half |
| The simulator's judge: the least that a node has sold apart | It counted all of a start's writes until that ended well, and none afterwards | It leaves out those from before a unit can sell, and counts the others for good |

## Checked by somebody who did not write it

The scenario's assertions are the same, and its workload had to change, since it demanded U73. `quiet_seller` has the old workload with the other answer. I ran neither.

The judge is stricter after a start, and **looser** within one. It takes the simulated runner's `may_sell` for the truth, which is also what the node is told, so it cannot find a runner that is wrong about that.
And that runner sells in a start only if it does not recover, so the two stated limits of U73 never occur in a schedule.
