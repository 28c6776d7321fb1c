# N186: The oracle took a holder's cache from a disk that had just been swapped

Status: not a bug
Found by: the simulator, in seed 85367812 `--swarm` at 59fde8f. It fails at 6e431fa too.

An empty or outdated node granted the hold for its peer's volume. Before the client heard so, the peer was restored to a blank disk, and later to the volume of the grant. The client had read nothing in between, since its node had nothing to serve.
The oracle presumed the client's cache from the peer's disk at the moment of the answer, and so called the original volume's writes news.

**The changed test.** It also presumes what the peer's volume had while it served that node and the client's opening waited. As before, the client's first read takes back whatever the volume then lacks.
The story is `the-peers-disk-is-swapped-as-a-holder-is-let-in`.

The first form counted all that the peer had had since the pair was last level. An independent check showed that this hid a planted bug, and gave the narrower rule. `a-holder-opens-on-a-peer-that-has-gone-back` holds it.
