# The rig, the incidents and the demo

**Problem.** The end-to-end tests, the drill and the benchmark all need real daemons and a link that
goes silent, many at once on one machine, and must leave nothing behind when they are killed.

- **Namespaces without names.** `ip netns add` leaves a namespace behind if the test is killed. The
  rig calls `unshare` on a spare thread and keeps only the descriptor, so the kernel removes the
  namespace, its veth and its rules with the last process. Packets are dropped on arrival, because a
  drop on the way out is reported to the sender and a dug-up fibre reports nothing. A unit test
  counts datagrams through each kind of fault.
- **Reaching NBD over TCP inside a namespace.** A second veth into the caller's network would change
  that network, and would put NBD off loopback. The rig instead opens the socket on a thread that has
  entered the namespace; the socket then works from any thread.
- **Ports.** Binding port 0 and closing it races with every other test. Each process takes the
  loopback address that spells its id, and counts ports up from 20000.
- **Children** get a parent-death signal through `setpriv`, which needs no `unsafe`. That signal
  follows the parent *thread*, so one thread that never ends does the spawning.
- **The NBD client is its own crate**, since the demo ships it and must not ship the rig. It shares no
  code with the server. Against `nbdkit -t 1 null` on a Unix socket, 8 connections with 32 writes of
  4 KiB in flight each, it made 1.7 million requests/s (one run of 400,000 requests), so it does not
  limit a benchmark. nbdkit 1.32 aborted on an assertion when a first version of that run closed with
  requests in flight.
- **A disk that fails or hangs** is ext4 on a loop device on nbdfuse on nbdkit: its error filter gives
  EIO, and stopping nbdfuse gives a hang that ends by itself if the test dies.
- **The demo's link** is a TCP relay inside the demo, because it must run without root. So `--keep`
  stays in the foreground; in return Enter cuts and mends the link.

None of the alternatives above was built; they were rejected on these arguments alone.

## Can the incidents fail?

Three bugs were planted by hand in a scratch clone, and the incidents nearest to each were run.
Skipping the block checksum was caught. Replying before the peer's confirmation, and forgetting
writes in flight after a crash, were **not**: I had assumed that killing nodes under load would
expose both, but a killed process's socket and disk queue still drain, and the window is tiny. Two
incidents now hold that window open, with a hung disk and a frozen peer, and catch both.

The forty flaps once counted only 39. A cut had landed in a meeting, whose state is also
`separated`, so the test healed it after 100 ms, unnoticed. It now waits for the link to be lost.
