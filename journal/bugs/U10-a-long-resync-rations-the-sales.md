# U10: A long resync rations the sales

Status: fixed
Found by: a split of 4 million real blocks, beside 15,000 writes/s.

## How it showed

The target's log grew to 14.5 GiB. Clients then got 7,500 writes/s for 12 s, and one waited 5.3 s. With 18 million, the target wrote 217 GiB to fetch 68.

## Cause

Fetched blocks went through the log, as fast as they came. The sweep follows 15 s later, and could not keep up. When the log runs short, all writes are rationed.

## Fix

[A fetch stays only a little ahead of the sweep](../fetch-past-the-log.md).
On a disk with a long latency, the sweep also had too little going at once: see [its pace](../sweep-pace.md).

## Tests

`a_distant_disk_carries_the_peak`, `a_replica_stays_out_of_the_log_through_crashes`, `a_copy_stays_out_of_the_log` and `flaps_undo_nothing_that_has_arrived`.
