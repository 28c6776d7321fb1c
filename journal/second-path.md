# A second path: number the bytes, and send them again

**Problem.** A depot has one fibre between its rooms, and usually a LAN too. Every cut split the pair, and left each sale on one disk until the fibre was mended.
A short patience makes that sharper: whatever takes over must do so in under 30 ms, or the writer has left.

**Options.** A probe without twinvol timed a 4 KiB echo over twelve cuts of one of two paths:

| | Longest wait | |
|---|---|---|
| MPTCP | 204 ms | Slower than the patience |
| MPTCP with `rto_min 5ms` | 412 ms | We had guessed that this would help |
| Send everything on both | 17 ms | Puts 480 Mbit/s on the LAN all day |
| Send again on a standby connection after 5 ms | 8 ms | Chosen |

Bonding in the kernel was not tried: it needs both cables in one network.

**Design.**

- Bytes are numbered, and not frames. A sender that changes path starts at the first unconfirmed byte, so no gap can arrive, and there is no buffer for reordering. Safety does not depend on the choice of path. The timer can therefore be as rash as 4 ms, where a busy peer trips it now and then.
- Each direction chooses for itself, so a lone write meets the stall twice. Following the peer's move would save one, but on paper it pulls a node back that has just returned to the first path.
- A path has stalled if it answers nothing. A limit on the age of the oldest byte would also leave a narrow path, but a saturated pair would then send its whole window again, to and fro. Neither of these two was built.
- Only a path that is silent while another answers is blamed. Otherwise a paused peer would take both down.
- One node dials all further paths, by its own list. If both did, lists in different orders could put both connections on one cable, unseen. The price is that a firewall must let both directions through.
- A dead connection is kept until its successor has joined, since TCP may revive it first.
- Each connection has its own key and its own proof of a new one, so `untrust` ends exactly those of that key.
- With one path none of this runs. With two, the bytes are copied three more times, since records reuse the link's framing.

**Measured** with `twinvol-bench`, as median (worst) in ms. No run split.

| | Runs | Longest wait in the fault | In the second before it |
|---|---|---|---|
| `path-cut`, 15,000/s, on a disk, a machine with no other work | 3 | 15 (25) | 95 (217) |
| The same with TCP's long timer | 3 | 10 (32) | 21 (206) |
| `path-cut` on tmpfs there | 3 | 19 (21) | 33 (34) |
| `path-flaps` on tmpfs there | 3 | 35 (79) | 36 (46) |
| `path-cut`, 1,000/s, tmpfs, a busy machine | 7 | 10 (12) | 6 (45) |

At 15,000/s the cut is lost among the waits that occur with no fault; in the worst run of the first four rows, the host had taken 25 s from the machine's cores. The low rate shows the cost itself.
On the simulated clock a request and its reply take at most 13 ms.

Saturated with one path, the commit before made 29,338, 28,359 and 26,145 writes/s, and this one 29,784, 28,798 and 26,897, run alternately.
On a busy machine, two paths made 25,039 (22,340) beside 25,077 (24,722) for one. All those are on tmpfs, and far below what the link can carry, so they would not show a small cost.
I first blamed that low rate on BBR and single packets. Without them it was 32,338, so that guess was wrong.
