# U360: A base could be older than what both sides share

Status: fixed
Found by: reading the oracle's excuses, before any release had it. Without them 5 of 3,900 random schedules failed.

## How it showed

`recover` listed changes that both sides had, and `diff --files` named their files.

## Cause

The base was the last version that the histories show both sides to have. They show too little in three ways. A merge with an overlap, and a
promoted snapshot, hold writes that they do not name. A machine that was restored with its memory gives one new number to writes that its peer has under
the old ones. And a history forgets, so an old backup may be tied to the volume only through a far older version. The third was unknown.

## Fix

Such sides have no base: see [the rule](../base.md#only-an-exact-base).

## Test

`a_merge_and_its_promoted_loser_have_no_base`, `the_two_lives_of_a_machine_that_is_restored_with_its_memory_have_no_base` and
`a_backup_that_the_history_has_forgotten_has_no_base_on_either_node`. The oracle no longer excuses a merge, a promotion or a restore.
