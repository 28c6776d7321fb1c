# Q271: a booking that gets another key and a new time is deleted

Status: fixed
Found by: an independent tester.

## How it showed

The loser moved a booking to a seat that the winner sold, and set its `changed_at`. The SQL deleted the booking, and its new row was listed as a conflict.

## Cause

A delete and an insert waited for each other only if all their other columns were equal.

## Fix

Letting one column differ mended only keys of several columns. [The SQL removes rows only if it brings everything else](../recover-deletes.md), so the old row now stays beside any new row in conflict.

## Test

`a_booking_that_got_another_seat_and_a_new_time_stays_unless_it_arrives`, `a_booking_that_got_a_whole_new_key_and_a_new_time_stays_unless_it_arrives`

## Cost

That of the rule.
