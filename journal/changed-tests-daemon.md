# Unit tests of the daemon that changed with fetch-then-switch

| Test | Change | Why |
|---|---|---|
| `audit::tests::the_stored_numbers_of_acts_rules_and_causes_stay` | `Break` is act 20, not 17, and the last rule is 11, not 12 | The store's format is 2, and has other acts and rules. It pins the new numbers as it did the old |
| `admin::server::tests::each_role_may_ask_just_so_much` | `Promote`, `Accept`, `Empty` and `Attach` are refused to both roles, in place of `Revert` | `revert` is gone |
| `alerts-test.yml`, an hour of writing alone | The same series fires at the same minute, now with its unmirrored bytes. A second series, whose writes are on both disks, must not fire | A diverged pair now replicates |

## With who may write

| Test | Change | Why |
|---|---|---|
| `alerts-test.yml`, a replica whose source stays away | It must fire after two minutes, not an hour, and must raise no second alert. A one-minute cut must still not fire | `REPLICA_HELD` is now ERR |
| `clients::tests`, the scene | It names its client after the handshake | A client of the volume is not served until it has a name |
| `admin::server::tests::each_role_may_ask_just_so_much` | Its resolution is a forced merge, and the three `hold` queries are refused to both roles | They are new |
