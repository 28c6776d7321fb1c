# Q63: A loss that is accepted in a cut is in one log

Status: fixed
Found by: an independent tester.

## How it showed

An operator accepted the loss of the peer's writes, and the peer came back with them. Its log had nothing of that, and `fleet audit` reported a changed log.

## Cause

A node logged the peer's accepted loss only if it lacked those writes itself.

## Fix

It now logs `loss`, `accept_loss` and `found` for writes that it has (`memo/src/accepting.rs`).
The first fix logged `found` for a dead disk too, as a tester showed: `a_dead_disk_is_not_logged_as_having_come_back`.

## Tests

`a_loss_that_is_accepted_in_a_cut_and_found_at_its_end_is_in_both_logs`.

## Cost

None.
