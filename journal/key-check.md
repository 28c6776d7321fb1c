# Checking a new key with the peer

**The problem.** `rotate-key --finish` only warned. A live link outlasts the change, so a forgotten `trust` showed at the next
cut, perhaps months later, as a pair that would not heal. A node knew nothing of whom its peer trusts.

| Option (only the last was built) | |
|---|---|
| Send the trusted keys over the link | A new link protocol, so a separation during the upgrade. It needs this node's daemon running |
| Dial as the link does, and wait for a refusal | A TLS 1.3 client finishes before its key is judged, and a node that has a link says nothing. Silence would pass for trust |
| **Dial under a protocol name of its own, and be told** | It tests the very handshake that the link will need, and the link's protocol stays |

It cannot ask a peer that is down, that is older than this check, or that this node cannot dial. Those are refused, and need `--force`.
The peer logs a refused check as it does any untrusted key, with the command that would trust it.
