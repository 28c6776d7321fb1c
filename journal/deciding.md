# What an operator and an auditor are shown

`diff` gave a count, a first time and a list of ranges, and only while diverged. Nobody can choose a
winner from byte offsets.

## The time of the last write
It has to survive a crash, and cost the write path nothing. Considered, none of them built: a time in
each commit's header (a change of format, for every write), and the files' modification time (a scrub's
repair or a checkpoint moves it, and a backup tool may not keep it).

Chosen: a trailer on the ledger, logged by the first lone write of each second, in that write's own
commit. So there is no extra sync, and a mirrored write does nothing at all. Reads do not wait for
that record, as they do for other changes of the ledger. Its cost was not measured by itself.

## The other side's partition table
Either side may have repartitioned, so the peer's table has to cross the link. A client's read would
not do even for our own: it waits 10 s for a missing block, and in a resync it can mark the volume as
used, so that *looking* would take away the last whole image. `Command::Peek` reads one block of
either side and does neither. The parser stays out of the core, and off the event loop.

`gpt_disk_types` supplies the layouts and checksums, and does no I/O or allocation of its own. The walk is
ours, so that it can be bounded: 96 blocks, 1,024 partitions, nothing outside the volume, and no
control characters in names. A table is used only to describe, and to advise against `--merge`
when both sides wrote to one partition. Merging by itself still looks at blocks alone.

## Speed
The node hands over its sets, whose chunks are shared, and the control thread does all the counting.
`twinvol-bench large --cases diff`: 18 million scattered blocks a side in 4 TiB, four partitions,
15,000 writes/s, twenty `diff --json` in a row. One run, on a shared machine with a load average of 77:

| | Writes' p99 | Slowest write | Memory |
|---|---|---|---|
| The 5 s before | 25 ms | 39 ms | 379 MiB |
| During | 17 ms | 27 ms | 453 MiB at the peak |

A `diff` took 0.21 s (median; 0.33 s at worst). The machine's own noise would hide a stall of under
about 30 ms.

## The runbook
A copy that was frozen in use needs ext4's journal and SQLite's log replayed. Opening its database with
`immutable=1` passes the integrity check and **lacks the sales**; the test asserts that, so that it cannot
pass without needing the overlay. nbdkit's `cow` filter is the overlay, and its `partition` filter spares
the auditor all arithmetic. A writable overlay in the daemon was not built: no code path writes to a
copy, and that is worth keeping.

Both sides count on from the same ticket number, so the comparison is of whole rows.

Wrong guess: I wrote that hashing 4 TiB takes about an hour. `nbdcopy | sha256sum` took 18.6 s for 4 GiB
of blanks on the loaded machine, which makes five hours. The runbook now offers `export` and
`qemu-img compare` for large volumes.

Running the commands found two faults. `status` told an old disk's operator to run `revert`, which the
command line then refused, although the node would have obeyed. And `release` asked its question
without a link, only to fail after the yes.
