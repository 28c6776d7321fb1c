# N233: The only writer leaves a slow but sound link or disk

Status: fixed
Found by: the twins of the simulator's `patience.rs`.

With the default patience, five tests of pairs that must not split did. Their links take up to 40 ms each way, or their disks 20 and 60 ms, and one delay in 32 is up to ten times as long. There were four causes.

| Cause | Fix |
|---|---|
| The limits allowed four of the shortest round trips, and one delay can be five | Sixteen, for the part beyond 1 ms. Sixteen of all of it took a cut from under 50 ms to 50 |
| A ping every 4 ms put twenty on a distant link at once, and whichever was late held up all behind it | One ping in each round trip |
| The node's own ballast, in a trial of the link's width, held a write for 30 ms on 10 Mbit/s | During a trial, the link need carry only the 400 kB/s that the trial asks for |
| A slow disk's hiccup was allowed only if the node's own had just had one | The peer may be 20 times as late as usual |

"Usual" counts up to three of the node's own usual commits, so it adds nothing beside a disk that commits in 4 ms.
The latest commit would not do for that, since a limping peer's backlog makes it long. With twelve of the quickest ever, two of the tests still failed.

A peer that stands still for over 250 ms beside a quick disk is still left, whatever the cause. It cannot be told from a frozen one.
The peer that was left in a large resync did stand still, for up to 1 s, by a fault of the store (N430).

## Test

`the_only_writer_stays_beside_a_jittery_link_or_disk`, which was expected to fail.
