# N300: An idle holder that a restore brings back is not fenced, if the peer has just crashed

Status: fixed
Found by: reading what [carried commits](../carried-commits.md) had changed.

A holder that has not written is fenced if the peer's watermark names writes beyond its cache. But that watermark trails by up to 20 ms.
So a later holder could sell, the peer be killed at the reply, and a restore of the seller's machine let the earlier holder write with its stale cache.

**Fix.** The mirrored writes that the peer had at its crash count as acknowledged here too. The price is a needless fence if both nodes crash within a holder's first write.

**Test.** `an_idle_holder_that_a_restore_brings_back_is_fenced_although_the_peer_has_crashed`. Without the fix, 3 of its 8 cases let the holder in.
