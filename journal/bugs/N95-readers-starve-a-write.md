# N95: Busy readers starve a larger write without end

Status: fixed
Found by: an independent tester of the clients.

## How it showed

Five connections read `NAME.ro`, each with 64 MiB queued. The holder's write of 4 MiB, and a sale behind it, got no answer in 40 s. Health was OK.

## Cause

The quota for all clients had no queue. Whatever was freed went to the next request that fitted, so small reads always took it before a larger write could.

## Fix

Clients that wait for that quota form a queue, and what each needs is set aside before anybody behind it gets any (`clients/quota.rs`). A client that holds at most 256 KiB passes the queue, as before.
So a request waits only until as much has drained as it and those before it need. Clients that drain less than 1 MiB a second are closed meanwhile, as before.

## Tests

`clients::busy_readers_do_not_starve_a_large_write` fails without the fix. `room_is_set_aside_for_the_oldest_waiter_until_it_takes_it_or_leaves` tests the queue.

## Cost

While the quota is used up, a small request of a busy client waits behind a larger one that came first.
