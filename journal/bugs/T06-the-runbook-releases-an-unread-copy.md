# T6: The runbook destroys a copy that nobody has read

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

After a second divergence, or an early mount, the steps listed one version's sales and released another. SQLite's query hid equal rows.

## Cause

Nothing tied what was mounted to what was settled. The tests followed the steps only for one divergence with an idle loser.

## Fix

`mount` refuses a name with two meanings, and notes each version's fingerprint in `mounted.toml`. `settle` refuses on a sign that another version was read. Demanding a mount always would break those who export. It sees only mounts on its own node. The query compares `rowid` too.

## Tests

`a_copy_is_not_settled_with_what_was_read_in_another_version`, `equal_rows_that_the_winner_lacks_are_each_listed`.

## Cost

One more small file. `mount` and `settle` refuse in some cases in which they were right.
