# The link: one connection that both nodes agree on

**Problem.** Both nodes dial, so that a firewall which blocks one direction does no harm. That gives several
connections at once, of which both must pick the same, and quickly: after a link is closed a node holds its first
lone write for only 200 ms.

**Choosing.** The first design had the node with the smaller key confirm the first connection that it had
authenticated. On paper that fails twice, so it was never built. In TLS 1.3 a client finishes before the server
has judged its key, so a distrusted node would announce a link on every dial. And a restarted node would confirm
a connection that its peer, still holding the dead link, has to refuse. So the other node first says *ready*, and
only when it wants a link. That costs at most one more trip in one direction. A connection that arrives while a
link is live waits, for up to 3 s, instead of being refused: it is there the moment that the link is given up.
On loopback, the logs show a new link 1 ms after the old one was closed.

**Keys.** Raw Ed25519 public keys (RFC 7250), not self-signed certificates: there is then no X.509 parser in
front of the pin, no expiry date, and no certificate generator among the dependencies. A key that a stranger offers
is logged, but only one from the peer's address appears in `status`, since that message advises trusting it.

**Provider.** I began with *ring*, for its short build. rustls 0.23.48 deprecates it, so it is aws-lc-rs. The two
were not compared for speed.

**Hostile connections.** Dialled connections, those from the peer's address and all others each have their own
bound (32 open, 50 handshakes a second). A flood from the peer's own address can crowd out its dials, but not ours.

**Measured** with a stand-in for the node that only sends each write to the peer and replies on its echo, without
a disk; fio's nbd engine, loopback, one 3 s run each on a busy 32-core VM:

| Load | Writes/s | p50 | CPU per write, sender and peer |
|---|---|---|---|
| 4 KiB, one at a time | 5,300 | 175 us | 71 and 39 us |
| 4 KiB, 2 x 64 in flight | 130,000 | 971 us | 7 and 3 us |
| 1 MiB, 8 in flight | 1,020 | 7.8 ms | 462 and 976 us |

One write at a time is four wake-ups of a sleeping thread. The same CPU figures in a batch are a tenth as large, so
the wake-ups are the likely cost, not TLS or copying.
