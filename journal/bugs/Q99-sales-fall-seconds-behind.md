# Q99: Under a database's peak, sales fall seconds behind

Status: two causes fixed. It still shows where one disk has less bandwidth than [both logs need](../resync-at-speed.md#what-stands-in-the-way)
Found by: the benchmark, with phases of 30 s.

## How it showed

With both nodes on one disk, p99 was 1.7 s while the pair was merely diverged, and 424 ms with a copy held.

## Cause

- The sweep runs more operations at once on a distant disk, which it knows by the quickest read. On a saturated disk it took its own queue for that distance, and so lengthened it.
- Writes were rationed once the log held 34 s of load, although most of that had been overwritten and cost the sweep nothing.

## Fix

The quickest read is forgotten only after a read that found the disk idle. The sweep's depth, its arrears and the log's length go by the blocks that it has to move.
[no-backlog](../no-backlog.md) has the trace, the figures and what still stands in the way.

**Cost:** on a disk that is short of time, a database's log grows up to four times as long, within the same fifth of the free space. A disk that turns distant under an unbroken load gets its depth only from the arrears.

## Test

`the_sweep_does_not_take_its_own_queue_for_a_distant_disk`, `no_write_is_rationed_while_most_of_the_log_is_overwritten`. Their clock is the model's own.
