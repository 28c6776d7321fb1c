# A link that drops large packets

Behind a switch with too small an MTU, an idle pair is well, and the first write looks like a cut ([S5](bugs/S05-networks-that-are-not-quite-right.md)).

Only the last option was built. The others were judged by reasoning.

| Option | |
|---|---|
| The kernel's `tcp_mtu_probing` | It is the whole machine's setting, begins only after seconds of retransmissions, and tells the operator nothing |
| Always use small packets | Every sound link would pay |
| Dial with small packets after a handshake has stalled | If the handshake's packets just fit, that connection wins, and stalls at its first write, again and again |
| **The same, and each end pads its handshake to a full packet** | It costs each connection one packet each way, and at most one more trip |

A paused peer also connects and then stalls. So a connection with small packets is confirmed only 1.5 s after it is ready, and only if no ordinary one is. Heavy random loss could still let it win. In 90 s at 20% loss the link was made nine times, and none of 170 looks at `status` found it small.

Small means segments of 512 bytes. That passes any path, and is less than TCP's default of 536, so both ends can tell from the socket alone. By arithmetic, 85% of the wire then carries data, against 94%.

The link keeps its small packets until it is made again. Leaving a link that works, to try a better one, would cost a separation.
