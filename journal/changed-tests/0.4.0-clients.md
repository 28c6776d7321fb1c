# Changed tests of 0.4.0: the clients' pools

All are unit tests. The first two followed [the new quota](../client-bounds.md), and an independent tester has checked them: both were outdated, and the second is as strict.
The first had become slightly weaker, since its client of 4 KiB passed without the reserve. That client now asks for 64 KiB. Another tester found the third outdated, and as strict.

| Test | Change |
|---|---|
| `room_is_set_aside_for_the_oldest_waiter_until_it_takes_it_or_leaves` | Its requests have 3 and 12 MiB, and had 1 and 4, since a writer now counts as modest up to 2 MiB. The steps and the assertions are the same |
| `a_client_whose_input_ends_has_gone_unless_it_asked_to_disconnect` | It no longer tells the quota of the answered requests, since the client does that |
| `a_write_that_the_driver_held_back_has_only_the_rivals_of_its_own_blocks` | Since [Q320](../bugs/Q320-writes-that-wait-are-dropped.md), the driver gives the present time where it gave none, and before each review. The assertions are the same |
