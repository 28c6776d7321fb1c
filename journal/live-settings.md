# Every setting changes without a restart

## The problem

`set` took up 11 of 24 settings, and left the others to the next start. A restart breaks every mount but the service's, so adding a second path or an admin port was an outage.

## The options

| | |
|---|---|
| The daemon starts itself again | Not tried. It is a restart, and the clients' connections would have to be handed over with their requests in flight |
| **Each part takes up its own change** | Chosen |

| Setting | How |
|---|---|
| `listen`, `http`, `admin` | The old socket is shut down, which ends the thread that serves it. Old ones are closed first, since `0.0.0.0:7788` and `10.0.0.1:7788` overlap |
| `nbd`, `nbd_tls` | The listener is taken away, the certificates change, and then the new one comes. So no client gets one's socket with the other's TLS. Connections stay |
| `peer` | The link is made anew, since its first connection settles its paths |
| `access`, `auto_merge` | The link is made anew, since the nodes agree on these at a meeting. The hold then changes as it does when the peer's setting has |
| `trailing_memo` | No save covers the commits so far, since a trailing memo keeps no track of their writes |
| `disk_engine` | One flag for the process, which each thread reads before a transfer |

## A port that is taken

At a start the node goes on without it, since it must sell. For `set` that would be a warning in place of a refusal, and with `nbd` the next start would fail.
The command could try the port itself, but it is not in the daemon's sandbox. So the daemon tries all of them, goes back to the old ones if one fails, and the command puts the file back.

`set nbd=...` used to be accepted under a service. After the next restart the runner would have looked for the old socket for ever. It is now refused.

## Left open

The simulator changes no setting while a node runs. These changes have tests with real daemons only.
