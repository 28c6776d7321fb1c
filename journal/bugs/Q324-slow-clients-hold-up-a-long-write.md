# Q324: Slow clients with requests of 32 MiB hold up a long write

Status: fixed for the holder; open for uploads
Found by: an independent tester of the pool for slow clients, which caused or worsened both cases.

## How it showed

- Beside one `nbdcopy --request-size=32M` that uploads over 10 Mbit/s, a local write of 4 MiB waited 4 to 6 s with four connections, where it had waited 0.2 s. With eight it waited 12 to 14 s; before, the upload was closed.
- A holder whose reads had once waited for its link waited 9.8 s with such a write, beside eight slow backups with simple replies of 32 MiB. It had waited under 0.1 s.

## Cause

Each slow payload is first admitted to the writers' pool, and blocks it until it is seen to be slow. And a holder that is once taken for slow shares the slow clients' pool.

## Fix

A writer that was slow only at taking its replies, and has taken them all, goes back to the writers' pool if a long write finds no room among the slow (`Client::has_only_read_slowly`). It would have done so 10 s later anyway.
In the tester's case the holder's write took 0.03 s, against 9.8 s.

**Cost:** if such a client then sends slowly, it holds up other long writes, as a newcomer would.

## What is left

Each connection of a slow upload still holds up a long write for up to 2 s. The pools stay, since without them a backup held up every commit for 19 s. Two rules were rejected without a trial:

- Moving a client that has waited for a second to the slow clients' pool. Eight fast writers of 32 MiB would take 256 MiB again.
- Moving the waiting connections of a slow client's host with it. Behind a proxy that includes the seller, which would then wait for whole uploads.

## Test

`a_write_waits_for_the_full_pool_of_the_slow_only_if_its_client_has_sent_slowly`. `a_write_waits_no_longer_for_several_slow_uploads_than_for_one` is expected to fail.
