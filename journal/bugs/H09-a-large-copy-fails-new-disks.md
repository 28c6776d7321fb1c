# H9: A large copy makes every new disk "fail"

Status: fixed
Found by: the review of fd06d48.

## How it showed

A sound new disk reported "a commit is larger than the ring" whenever it began to fetch a copy with some four million scattered marks.

## Cause

A slice of the survey was bounded by the blocks that differ, but also carried all the marks of its range, in one commit.

## Fix

A slice ends where a slice of any of the copy's three sets ends.

## Tests

`a_new_disk_takes_a_copy_with_very_many_marks_where_it_does_not_differ` in the simulator.
It fails without the fix, and the original case now fills the new disk.

## Cost

The survey of such a copy takes more round trips.
