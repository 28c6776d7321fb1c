# Unit tests of the daemon that changed with fetch-then-switch

| Test | Change | Why |
|---|---|---|
| `audit::tests::the_stored_numbers_of_acts_rules_and_causes_stay` | `Break` is act 20, not 17, and the last rule is 11, not 12 | The store's format is 2, and has other acts and rules. It pins the new numbers as it did the old |
| `admin::server::tests::each_role_may_ask_just_so_much` | `Promote`, `Accept`, `Empty` and `Attach` are refused to both roles, in place of `Revert` | `revert` is gone |
| `alerts-test.yml`, an hour of writing alone | The same series fires at the same minute, now with its unmirrored bytes. A second series, whose writes are on both disks, must not fire | A diverged pair now replicates |
