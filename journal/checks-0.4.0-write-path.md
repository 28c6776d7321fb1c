# A check of 0.4.0's write path

By somebody who wrote none of it, with debug builds on a busy machine. No lost or doubled write or stale read was found. Two bugs stay open, U200 and U201.

## The record of clients

It ran once, at 87c8f946, and **failed**: 43 of 44 rounds were right, with 1,142,759 writes and 1,294,213 reads in them. The run had 88 power losses.
In the other round the data was right too, but the pair did not meet within 40 s. That is [U201](bugs/U201-repeated-trims-keep-a-pair-apart.md), which 0.3.0 has as well.
Later commits have not been through it.

## Changed tests

Each change to a test or an oracle from 834031d7 to 2ff2fdf5 was read. The verdicts stand under the authors' accounts in [changed-tests](changed-tests/README.md).
Some are looser in [base](changed-tests/0.4.0-base.md), [pacer](changed-tests/0.4.0-pacer.md), [recovery](changed-tests/0.4.0-recovery.md), [signs-of-life](changed-tests/0.4.0-signs-of-life.md) and [sweep](changed-tests/0.4.0-sweep.md).
Three step round a real cost: one more sync at a store's first cut, a fourth question to a guest's client, and a second snapshot that a resync can cost at the edge of a full disk.

The simulator never changes the lead unless it is asked to, whereas a daemon does. So most incidents do not meet that change.

## What was tried

| Suspicion | Trial | Result |
|---|---|---|
| A change of the lead loses a write or gives a stale read | At 37ce8e1d the writer changed every 3 s, with readers on both nodes. For 80 s snapshots were taken and released meanwhile. For another 80 s, resets, pauses and kills came near the change | 27 changes and no split in the first. Both records were right |
| It breaks beside other features | 2,500 fresh schedules at 37ce8e1d, with `leads` and holds, growth, a trailing memo, restores, the shipped times, bad reads, deposits or lasting faults | One failed, below |
| A deposit covers a newer write, or a cut loses one | Seven resyncs of 190 MiB beside writes and trims, with resets and kills, at 37ce8e1d and 87c8f946 | The records were right, and `verify` found the nodes equal |
| Clients' writes or trims forfeit the deposits, and so end the link again and again | Two such resyncs and one divergence's fetch, at 87c8f946 | No split |
| A patience of 30 ms splits a sound pair | 40 s of writes after two cuts | No split |
| It breaks the promise about 1% loss | The same, with loss | [U200](bugs/U200-a-little-loss-splits-a-pair-after-two-cuts.md) |

`replay 770183 --lasting --with leads,impatience` failed at 37ce8e1d. A level pair named two bases for one copy, and one node lacked its own. The lead never changed in it. It passes at 87c8f946, presumably by timing.
It also passes at 37ce8e1d with [14036091](base.md#what-the-simulator-found) alone, so that was its fix.

Read only: the batches of sends, U120's fix, the commit and its echo in one hand-over, and the stamp that is opened beside the sync. Each write in the ring holds its own file's lock, and the twins' guard.

## The last changes to tests

Someone who wrote none of them read these too. The oracle's lone sale on a link that has yet to meet is right, by the trace of 13000000000144: the peer had not confirmed those two writes.
The fleet's two rows are as strict. The drill's check 42 is **looser**: while a base is whole on one node only, it does not judge the bytes sent of copies.
