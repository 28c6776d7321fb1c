# Q463: `recover` moves no sequence if every change is a conflict

Status: open
Found by: an independent tester.

## How it shows

Both sides opened the same shift, so each of the loser's sales was a conflict. There was no SQL, and the winner's next sales got numbers that the loser had given out.

The same tester showed that SQLite's SQL does not apply while the winner sells on into the loser's numbers: 8 tries of 8 failed, in three runs. Each changed nothing. Only PostgreSQL's moves its sequences beforehand.

## Cause

SQL is written only for a database that has a change to apply (`transaction.rs`).

## Fix

None was tried.

## Test

Expected to fail: `the_numbers_move_on_though_every_change_is_a_conflict`. The second case has none.
