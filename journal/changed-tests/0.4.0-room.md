# Changed tests of 0.4.0: the replica's name, the exit status of a salvage, and a half-filled node

[Checked by somebody who did not write it](0.4.0-third-check.md).

| Test | Change | Why |
|---|---|---|
| `a_replica_does_not_change_under_its_export_or_its_connection` | It expected the old name to give the newer data. Now that name must not open, and the new one must give that data | [Q212](../bugs/Q212-a-replica-read-with-retries.md) |
| `the_lone_writes_after_a_ruined_commit_can_be_salvaged` | The salvage must exit 1 and say "incomplete". The image is checked as before | [The exit status](../bugs/a-salvage-exits-0-with-blocks-missing.md) |
| `assert_each_salvage_has_the_first_block` | A salvage may also fail with "incomplete". The image is checked as before | The same |
| `a_salvage_around_a_ruined_merge_has_both_sides_sales_or_says_that_it_may_not` | An image without the sale must also exit 1 | The same |
| `assert_a_salvage_outlasts_further_starts` | The salvage must say that it has sent the image, and may fail only with "incomplete". The image is checked as before | The same |
| The oracle's `check_may_follow` and `check_freshness` | A half-filled node may follow a peer whose volume lacks its writes, and that peer may be current, if a copy on that peer's disk has them. They must still be in some version on its own disk | [Q11](../bugs/Q11-a-promote-stops-a-node-that-is-being-filled.md) |
