# S5: A small MTU, a name in `listen`, and an interface's name

Status: fixed
Found by: other projects' reports.

| How it showed | Cause | Fix |
|---|---|---|
| Behind a switch that drops large packets, the first write separated the pair for good, with "timed out" | TCP hears nothing of such a drop | The link falls back to small packets, and health says `SMALL_PACKETS`. See [small-packets](../small-packets.md) |
| With Debian's 127.0.1.1 line the nodes never met, and the advice was about keys. After both addresses changed they stayed apart | The name in `listen` was looked up once | It is looked up every 5 s, and the port moves with it. Loopback is chosen last, and is `NOT_LISTENING` unless the peer is there too |
| `[fe80::2%eth0]:7788` was refused | The standard parser takes only an interface's number | It is looked up like a name, so it also follows an interface that is made again |

A node whose name means loopback does not listen on every address instead, since that would open a port on networks that nobody named. The names in `nbd`, `http` and `admin` are still bound once.

## Tests

`networks.rs`, with real processes.
