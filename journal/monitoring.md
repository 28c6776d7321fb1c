# Status, events and metrics

## The problem

`status` gave a state and a list of sentences, and `/metrics` a count of those sentences. An alert could not
say which problem a node had, and nothing measured latency, space or age.

## Decisions

**One list of findings feeds everything**: the headline, `health`, `events` and `twinvol_problem`. A test fails
if an identifier, an alert or a metric is not in docs/monitoring.md. `problems` in the JSON stays a list of
sentences, since scripts rely on it.

**Diverged is ERR, and separated is WARN.** Both serve from one disk, but only one ends by itself.

**`health` is its own command**, because Nagios's 2 is our "bad usage". Bad usage of `health` exits 3.

**Space is asked for on the caller's thread**, never on the event loop. Room counts free slots inside the store,
whose files never shrink; the file system's figure alone would go on warning after a release.

**Events are differences between reports**, worked out on each reader's thread, plus the audit log's deeds. The
loop only does a `try_send`. A reader with a full queue is dropped and told, instead of being given a stream with
a hole in it: starting again costs it nothing, since the stream begins with the state.

**The exposition is written by hand**, and not with `prometheus-client`. That crate keeps a registry of shared
counters, and ours are plain fields of one thread, copied out for each scrape. What is left is 25 lines of
formatting, which a real Prometheus parses in `make test`. A scrape was 162 series and 18 kB.

**The histograms read no clock.** They use the times that each turn of the loop has anyway, so they leave out the
wait in the socket before a request is read. Their cost was not measured apart.

**`make test` unpacks Prometheus and does not install it**, since Debian's package starts a service.

## Names for those who come from DRBD

If you come from drbd-reactor, `drbd_connection_state` is `state`, `drbd_peerdevice_outofsync_bytes`
is `unmirrored_bytes`, and `drbd_device_written_bytes_total` is `disk_written_bytes_total`.

## Wrong guess

I expected a forked node to show `DIVERGED` and `COPIES_HELD`. It shows `COPY_UNREADABLE` too, and rightly: the
fork's copy lacks the blocks that had not arrived. The test now expects all three.
