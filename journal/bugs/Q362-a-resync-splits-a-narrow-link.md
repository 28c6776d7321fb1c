# Q362: Over a narrow link, the resync splits the pair and never ends

Status: fixed, but for the first wait
Found by: an independent tester of the limits.

## How it showed

Over a sound link of 2 Mbit/s, with two sales a second and 6 MiB to fetch, the pair split over 30 times and was not level after 180 s. 829a8b69 was level in 45 to 60 s.
At 10 Mbit/s with 100 sales a second, the backlog kept growing.

## Cause

- The smallest batch had 15 blocks, which takes a quarter of a second there. A sale waited behind two or more, so the only writer left, and its next try began with the same batches.
- Those waits also set off a trial of the link's width. Its ballast goes by all that was sent, so it queued another 100 KB ahead of the sales.

## Fix

The node measures the link's rate whenever a backlog drains in small steps (`liveness/narrow.rs`). Under 4 MiB/s, a batch takes 10 ms or one block, and at most four are under way beyond those that the distance needs.
The rate outlives the link, and is raised as the resync goes on. No trial begins after a second that was mostly the resync's.

| Mbit/s, sales a second | Level after, s | Further splits |
|---|---|---|
| 2, 2 | 30 | 1 |
| 2, 10 | 35 | 0 |
| 4, 20 | 35 | 0 |
| 10, 100 | 45 | 0 |

Each is one run on a busy machine, in steps of 5 s. Without sales they would take 26 s.

## What else was tried

- **Raising the rate with time.** A rest of 10 s then forgot it, and each try began with a long wait.
- **Four batches at any distance.** An independent tester widened a link with a round trip of 150 ms, and the resync then took 68 to 74 s, where it had taken 30 to 32. It now takes 36, in one run.
- **Counting only a quarter of a wait behind the resync against the link.** That froze the writer for 10.4% of its time on a link that its sales overload, where it had been 3.9%. The small batches do without it.

## Test

`a_resync_over_a_narrow_link_ends_beside_rare_sales`, which had 8 splits without the fix. The rule about trials has no test.

## What is left

The rate is measured only while a write waits. So the first can wait for 0.75 s, and split the pair once. What a node fetches is not measured.
