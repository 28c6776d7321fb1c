# Q98: Each opening reads `/proc` once for every connection

Status: fixed
Found by: an independent tester.

## How it showed

Beside 1,000 idle connections, 20 short ones a second raised the sales' median from 1.6 to 9 ms.

## Cause

The look for ended processes had one key for each connection, and read `/proc` for each in the event loop.

## Fix

The keys are a set, so each process is read once. A thousand processes with one connection each still cost a thousand reads. **Cost:** none.

## Test

None in `make test`, since the fault is a time. The type of `Departures::look` rules duplicates out.
