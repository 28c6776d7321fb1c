# A short retransmission timer, and the blip that it turned into a split

**Problem.** TCP waits 200 ms before it repeats a packet, and the only writer waits 30. So the link asks for a floor of 5 ms, which Linux takes from 6.15 on.

**What failed.** That made a blip worse for two writers. TCP doubles its pause, so it used to try at about 200 and 600 ms, just inside the link timeout of 700.
From 12 ms, the tries come at about 372 and 756. The benchmark's blip of 400 ms then split the pair in three runs of three, and one diverged.

| Option | |
|---|---|
| The short timer only beside an impatient node | As I remember the kernel's estimator, a floor that is raised again has no effect on a live connection. Not built |
| A floor whose tries fall between 500 and 700 ms | Depends on the round trip and the kernel's tick. Not built |
| Move the link to a new connection, as with two paths | Would shorten the wait too, but each write would pay for keeping its bytes. Not built |
| Open bare connections while TCP backs off, and count an answer as hearing the peer | Chosen. It costs nothing until a link has been silent for a third of its timeout |

With it, none of three runs split, at 2,000 writes/s on a busy machine. The longest wait was 876 ms as the median and 913 at worst, against 738 and 860 with the split.
A blip of 400 ms thus costs more than the 600 ms that the long timer's tries imply. Leases have their own clocks, so this only puts off the end of the link.

## Shortening the wait too

| Option | |
|---|---|
| `TCP_RTO_MAX_MS` | As I remember it, it takes nothing under a second. Not built |
| Meet again as soon as a bare connection is answered | A split in every such blip. Not built |
| Keep `TCP_USER_TIMEOUT` 190 ms ahead while the link is silent | Chosen. The kernel never pauses beyond that moment, and tries again if it has been put off meanwhile |

The price: if the process also stands still for 140 ms in that silence, the connection ends, and the nodes meet anew.
At 2,000 writes/s, three alternate runs on a busy machine gave 614 (638) ms, against 841 (842) before and 673 (710) with 74529b7.
