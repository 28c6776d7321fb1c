# N340: a link that loses 30% of its packets can hold the only writer for over 100 ms

Status: fixed
Found by: `a_lossy_link_costs_the_only_writer_100_ms`, when a change in the sweep drew other random numbers. For some hours that test wrongly allowed 110 ms.

## Cause

A node counted only the packets that it had to send again itself. While the peer's answers waited for TCP's timer, the pings arrived, so the wait went to the peer's 250 ms.

## Fix

The kernel counts the packets that come in behind a gap. While there is one, a delivery clears none of the link's debt, and one that lasts 2 ms counts as a loss.

| The longest wait in 498 seeds, ms | Leader | Follower |
|---|---|---|
| Before | 81 | 109 |
| Two losses in a row count, and the peer's debt then becomes the link's (with a limit that was 7 ms longer) | 83 | 98 |
| **Gaps count** | 71 | 73 |
| Gaps count, and two losses are enough | 71 | 73 |

The second row followed the first guess, that each packet which got through began the patience again. A trace showed 44 ms of silence with no loss on the way out.

## Tests

That test has its 100 ms back, and `the_first_losses_of_a_link_never_cost_the_only_writer_100_ms` has the worst seeds of the first row.

## With TCP's long timer

At 1% loss a real follower still waited 207 and 217 ms. The peer's window was full, so nothing came in behind the gap, and the writes that kept going out paid the link's debt.
They no longer do while the peer is unheard on a lossy link: `what_a_lossy_link_carries_outwards_does_not_excuse_the_peers_silence`.
Four runs at the same 6,000 writes/s then gave 45 to 61 ms, with 5 to 8 splits in 5 s in place of 1 to 3.
