# L19: `fleet release --older-than` destroys a new copy

Status: fixed
Found by: the review of fd06d48.

## How it showed

The loser's clock was 400 days slow. `fleet release --older-than 90d` then destroyed a copy that was seconds old. A replica that becomes a copy was also born as old as its divergence.

## Cause

A copy had one date, by one node's clock, and that was compared with the operator's clock.

## Fix

Each node notes when it first listed the copy, and reports its age by its own clock (`copy_ages_seconds`). `--older-than` takes the least of the two nodes' ages and of the age by the date,
and releases nothing unless both nodes give one. The noted time is never earlier than the latest that the node has seen, which its memo's number keeps. So two clocks that were both reset, and then put right, do not age a copy either.

An independent tester then made both clocks slow from the installation. So time that a node has not seen pass is no longer counted, if it is a day or more: a jump of its clock, or the time since it last
saved its memo before a start.

## Tests

`time_that_a_node_has_not_seen_pass_does_not_age_a_copy`, which fails without that last step.
`a_new_copy_with_an_old_date_is_not_released_for_its_age`, which fails with the binary of fd06d48. It gets its old date from a replica, since the tests cannot set a node's clock; so the floor from the memo has no test.
The original case, which does fake the clock, passes.

## Cost

A copy's note in format 4 has one more number. A copy does not age while a node is off for a day or more, or was idle for that long before a restart. Its age begins again when a disk is replaced. `--older-than` does nothing on a pair of which one node does not answer, or runs an older version.
