# The drill's count of bytes at a `resolve`

**What.** The drill's check 42 demands that no bytes of copies are sent between `resolve` and `connected`, unless an older copy is still on one disk.
It now makes the same exception while a base is whole on just one node, and counts those resolutions. The volume's count must still be 0 then. That is **looser** by this one case.

**Why.** A base is fetched like a copy, and counted like one. `resolve` does not wait for it, and a node that lacks it fetches it before it says `connected`.
One short drill failed with 254 blocks of copies sent, after a cut in a resync, where one node has to fetch the base.

**What is not shown.** That run did not record whether the bases were whole, and the failure did not come again, so the cause is inferred.
In a later round of that scenario, 199 blocks were counted as copies before its `resolve`. If the check fails again, the cause is another.
