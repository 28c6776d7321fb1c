# The admin API

**Problem.** One team must see and decide for 300 pairs. The control socket is local, and `--http` has no login.

**Chosen.** The control protocol over the link's TLS, with a protocol name and a list of pinned keys of its
own. The alternatives were reasoned about, not built:

| Option | Why not |
|---|---|
| ssh to each node | 1,000 ssh handshakes for each look, and a login is far more than a read-only key should be |
| HTTPS with tokens | A second kind of secret and certificates to renew; a token that is sent to one broken-into node works on all |
| The link's own port | Its handshakes run on the event loop |

A query is refused unless it is listed, so that new control queries stay local. Plain `Resolve` is not
listed: from afar, a decision must name its divergence.

**Strangers.** The control socket and `--http` give each connection a thread, up to a limit. Here that would let
a few idle connections shut out every operator. So one thread does all handshakes, and when its 64 places are
full, the address with the most gives one up. With four processes replaying a real ClientHello from another
address for 10 s, the node took 0.16 of a core, and `fleet status` worked 177 times of 177
(`experiments/fleet/measure.py`, on a busy machine, so the flood itself was slowed). A flood from many addresses
was not tried, and can displace an operator with a long round trip.

**Naming a divergence.** The node checks the name inside the meeting that would carry out the decision, so
there is no gap between check and act, and the wire format is unchanged.

Wrong first guess: the two nodes' *latest* generations. The test that writes while the question is on the screen
failed: that node had restarted, so its write began a new generation, and an unchanged divergence was refused.
The name is now each side's *first* lone generation, which the history never evicts. The test was left as it was.
It does not notice a disk restored from a backup that was taken during the same divergence.
