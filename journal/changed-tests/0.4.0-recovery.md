# Tests that changed with U73

| Test | Why it changed | What replaces it |
|---|---|---|
| Installed: `frozen_in_two_cuts` | Its till is closed, so it asked that a bare recovery of 107 writes stop a seller with 5. That is [U73](../bugs/U73-a-recovery-outweighs-a-quiet-seller.md) itself | The standby makes 100 sales while its other unit hangs. The assertions and limits are the same. `quiet_seller` is new, and has the other half |
| The simulator's judge: the least that a node has sold apart | It counted all of a start's writes until that ended well, and none afterwards | It leaves out those from before a unit can sell, and counts the others for good |
