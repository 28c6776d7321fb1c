# Q324: Slow clients with requests of 32 MiB hold up a long write

Status: open
Found by: an independent tester of the pool for slow clients, which caused or worsened both cases.

## How it showed

- Beside one `nbdcopy --request-size=32M` that uploads over 10 Mbit/s, a local write of 4 MiB waited 4 to 6 s with four connections, where it had waited 0.2 s. With eight it waited 12 to 14 s; before, the upload was closed.
- A holder whose reads had once waited for its link waited 9.8 s with such a write, beside eight slow backups with simple replies of 32 MiB. It had waited under 0.1 s.

## Cause

By reading: each slow payload is first admitted to the writers' pool, and blocks it until it is seen to be slow. And a holder that is once taken for slow shares the slow clients' pool.

## Fix

None has been tried, and there is no test. The pools stay, since without them a backup held up every commit for 19 s.
