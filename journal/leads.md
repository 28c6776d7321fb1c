# Leads

None of these has been repeated with a control.

Seen once, in an independent test of the clients:

- Beside a snapshot, a `NO_HOLE` zeroing of 128 MiB got ENOSPC where plain writes succeed (O73).
- A round trip of 600 ms split a sound pair.

From reading the operator's tools:

- On a stopped node, `invite` guesses the peer's name. Its token has the size from before `grow`. Tried: a node that joined so, under another name, got the whole grown volume.
- The fleet says `separated`, and not `diverging`, if the only writer in a cut is on an accepted old disk. That repeats, and fits the manual's table.
- An import reads the volume's size once, before its prompt. Tried: after a `grow` and a sale in the new part during an import, both nodes had the new size, and the copy had the sale.

From reading the core:

- `Needs::to_keep` and `repairs.rs` identify a block by its 32-bit checksum alone. Both do so only for a block that cannot be read, where G47 allows one error in four billion. A wider checksum needs a new format.
- `hold/layout.rs` takes an unreadable block 0 for no file system, and knows neither md RAID nor bcachefs.

## From the tests of the later fixes

- Fences go by the process id, so a forked worker may get back in.
- Five random walks read old values again, perhaps after a disk was swapped in a divergence. Their logs are gone.
- From 512 copies of writes in flight on, a switch makes an ordinary copy in place of one. The oracle calls that needless.
- In one run on a full XFS that never became level, `empty` was refused too.
- `nbdfuse` once ended on its own assertion, `in_flight >= 1`, which could fail a test.
- After promotions, the two nodes' counts in `diff` can disagree.
- `empty` sometimes says that the volume would not fit, 15 s after the peer has freed enough.
- Without birth times, a `chown` and then a return to 0.2.0 give a false `WRITES_MAY_BE_LOST`.
- One full disk stayed `DISK_FULL` although the replica would have fitted. `most_to_fetch` may be too high.
- The oracle judges only the first slice of a replica that is given up.
- A salvage around a ruined frame of a merge lacks the peer's merged blocks, and does not count them.
- One `resolve --merge` hung for 17 s and lost the link, on a very busy machine.
- Beside 0.2.0, one move of the service stopped sales for 82 s, on a very busy machine.
- At a round trip of 200 ms, `verify` took 52 s for a nearly empty GiB.
