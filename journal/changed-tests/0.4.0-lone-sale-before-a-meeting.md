# A lone sale on a link that has yet to meet

**What.** The oracle excuses a failed disk's errors once its node has acknowledged a write alone, since the peer then cannot stand in (G40).
It noted such a write only if the node had no link. It now also does if the node has a link on which no meeting has reached a verdict. That is **looser** by this one case.

**Why.** In seed 13000000000144 with `--swarm --with trims,impatience,deposits`, B left a slow peer, got a new connection 4 ms later, and acknowledged two writes alone before the meeting.
Then its disk broke. The peer lacked both sales, so the errors were right, and to serve through it would have shown old data.

**What replaces it.** The same check, with the same seeds. A write that is acknowledged after the verdict earns no more excuse than before.
