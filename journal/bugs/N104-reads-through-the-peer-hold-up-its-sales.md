# N104: Reads through the peer hold up its sales, and `PEER_SLOW` comes back after it has cleared

Status: fixed
Found by: an independent check of the promises, and the search for what that had seen.

## How it showed

Health was not OK some time after 100 resets of the link, while some clients sent large reads and took no replies. The check did not record the alarm. With real processes, two alarms outlast such faults, and both are true.
The resets leave a node behind, so its clients' reads cross the link, up to 64 MiB for each client, and they go ahead of the resync.

- On 100 Mbit/s, twelve such clients kept the pair `RESYNCING` for 65 s.
- On a link of less than 4 MiB/s a node left its peer twice, and said `PEER_SLOW` until 44 s after the faults. That is its rest, and the 13 s in which the next try must go well.

Two things were wrong. In the first case a sale on the leader waited for 22 s. And for a minute after a rest, any cut brought `PEER_SLOW` back, although a try had gone well.

## Cause

A node forwarded all the reads that its clients had queued, up to 256 MiB, and the leader's writes share a lane with the answers. `PEER_SLOW` looked only at whether the node was connected now.

## Fix

No further read is forwarded while 4 MiB are awaited. `PEER_SLOW` stays cleared until the node gives up again.

## Tests

`a_sale_does_not_wait_behind_all_the_reads_of_a_node_that_is_behind` and `once_a_try_has_gone_well_a_plain_cut_is_not_blamed_on_slowness`, in the simulator, fail without the fix. In the original case the longest wait is now 1.5 s.

## Cost

Reads through the peer move at most 4 MiB and one request in each round trip. They still go ahead of the resync.
