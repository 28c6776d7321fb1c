# Moving a live link to a new key

**The problem.** The guide promised that a pair stays connected while a key is changed. The [promise check](promise-check.md) (44)
found that the last step, `untrust` of the old key, closed the link, which that key had made. Our own test of rotation under load
passed, because it looked only at the data, and the pair healed in milliseconds. It now counts separations too.

| Option (only the last was built) | |
|---|---|
| Spare the link once the new key has been seen on any connection | The owner's rotation would spare a thief's link |
| Make a second connection and move the session to it | Messages in flight would need a handover |
| Send the link's TLS exporter value in the [key check](key-check.md) | The link's protocol would stay. But `--force` skips that check, and a node that cannot dial cannot make it |
| **Sign the exporter value with the new key, and send that on the link** | Two new frames, so the protocol is `twinvol/10` |

The proof holds for one end of one connection. The link then counts as the new key's alone, as soon as that key is trusted.
`--finish` returns only once the peer has noted the proof or the link has gone; otherwise a script's `untrust` could overtake it.

**Checked** on real processes. Rotating both keys under load gives no separation; with the proof taken out, each node counts 2.
A thief's link is closed although the owner has rotated; with the closing taken out, that test fails. The promise check's
script, unchanged, passes for 44, 57 and 58.

**Not done.** The link keeps its session keys, so rotation does not shut out someone who read those from memory. A restart does.
