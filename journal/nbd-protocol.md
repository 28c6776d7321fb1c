# The NBD protocol as its own state machine

**Problem.** The daemon is one non-blocking loop that answers requests out of order, after a group
commit. It needs NBD without a thread or a blocking read per client, and without copying payloads.
We wrote the protocol from its specification as a crate with no I/O; no existing crate was tried.

**Decisions.**

- All validation is in the crate, so the mirror never sees an empty or out-of-range request.
- FUA, NO_HOLE and FAST_ZERO are accepted and not passed on. Every write is durable anyway, and a
  store that never writes in place cannot reserve space under a block.
- A refused write is skipped as it arrives and answered only after its last byte. One that claims
  more than 128 MiB ends the connection.
- A read is always one chunk, which satisfies DF and sends holes as zeros. Block status is how a
  client skips holes.

**Checked** once by hand, behind a throwaway in-memory server: `nbdinfo --list` and `--map` for both
contexts, `qemu-io` (unaligned, 32 MiB, zero, discard), `nbdcopy` then `qemu-img compare`, fio with
verification, and libnbd sending oversize and out-of-range requests. STARTTLS was tested only as
far as the state machine goes. Parsing a 4 KiB write and queueing its reply took 62 ns (one run of
1.6 million, release build, no socket), about 1% of a core at 200,000 requests/s.
