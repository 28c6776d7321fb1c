# Joining by a token, and keys that change

A pair took 33 commands, and a rotation broke the fleet's inventory. The options were weighed by argument, and none was measured.

| How the second node is let in | Verdict |
|---|---|
| The token is its key | Needs no network, but a shell's history then holds that key for good |
| `invite` waits, and listens itself | A script cannot take its output, and a running node has the port |
| **The token's key passes the handshake, and may only prove another** | Chosen. It reuses the check and the proof of a rotation. `join` asks first, so a bad token makes nothing |

| How an inventory outlasts a rotation | Verdict |
|---|---|
| The admin API keeps the old key | That secret is then never retired |
| The fleet rewrites the file | Each operator has a copy |
| **The old key signs the new** | Chosen. It costs two more handshakes until the line is replaced. Until then, a stolen old key still passes for the node |

`set` at first left addresses, `access`, `auto_merge` and the memo's settings to the next start. [It no longer does](live-settings.md).
