# Changed tests of 0.4.0: the clients' pools

Not yet checked independently. Both are unit tests, which followed [the new quota](../client-bounds.md).

| Test | Change |
|---|---|
| `room_is_set_aside_for_the_oldest_waiter_until_it_takes_it_or_leaves` | Its requests have 3 and 12 MiB, and had 1 and 4, since a writer now counts as modest up to 2 MiB. The steps and the assertions are the same |
| `a_client_whose_input_ends_has_gone_unless_it_asked_to_disconnect` | It no longer tells the quota of the answered requests, since the client does that |
