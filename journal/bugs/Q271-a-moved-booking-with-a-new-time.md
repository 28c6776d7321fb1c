# Q271: a booking that gets another key and a new time is deleted

Status: open
Found by: an independent tester.

## How it showed

The loser moved a booking to a seat that the winner sold, and set its `changed_at`. The SQL deleted the booking, and its new row was listed as a conflict.

## Cause

A delete and an insert waited for each other only if all their other columns were equal.

## Fix

In part. With a key of several columns and at least three others, one of those may differ. The delete still goes in if two differ, or if the key is one column or there are under three others.
Doing the same for every table was rejected, since each new sale would cost two facts for each column.

## Test

`a_booking_that_got_another_seat_and_a_new_time_stays_unless_it_arrives`. What is open: `a_booking_that_got_a_whole_new_key_and_a_new_time_stays_unless_it_arrives`, an expected failure.

## Cost

In such a table, two temporary lines for each column of each insert and delete, and more rows that wait together. The time was not measured.
