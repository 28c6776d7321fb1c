# A lookup that may answer "later"

## The problem

A full 4 TiB needs 10 GiB for its map, so the next store keeps the map on disk. But 40 lookups in 15 files of `mirror` took the map to be in memory. Changing them together with the store would have put two kinds of new bug in one change.

## The options

| | Why not, or why |
|---|---|
| Block the event loop for the page | A cold page costs 0.1 to 0.2 ms, and a hung disk would stop the heartbeats. Not built |
| `load(&mut self)` returns a view | The view then borrows the store mutably, and nearly every caller reads a set or the history beside it. Not built |
| A callback or a token for each load | Each of the callers would need a state for "loading". Not built |
| **`load(&self)` returns `None`, and notes what was wanted** | The caller leaves its work where it was and asks again each turn, as it does after `Room::Later`. Chosen |

The lookups of `Contents` are now private to the store, so the compiler finds any caller that goes round `Map`.

Three callers cannot simply ask again, since a message or a queue has moved on. They leave a `Lookup` with the reader: the peer's request for a block, the comparison of hashes, and a write's edges. That write is parked, so whole-block writes behind it do not wait.
The peer's answer to a read waits by itself, outside the ordered queue, for the same reason. Calling it "possibly newer" at once would have been safe too, but would close that client at the next cut without need.

## The check

`Tuning::map_delay` makes today's map as unhelpful as a real one could be. Each block is loaded by itself, after a disk's latency, and all are forgotten after one turn without a miss.
Seeds from 10^12 have it, so no older seed changes. Of 16,500 such schedules of all six kinds, none failed.

One did once the timing had moved (1000000000035 with `--lasting`). A full disk asked the map whether an export's branch holds any room, so its answer flickered between "no" and "later", and a write waited for as long as the disk was full. That question is now a comparison of whole versions, which never waits.

## What is still in memory

[The next step](comparing.md) ended the first and the fourth of these.

- Comparisons of whole versions answer at once: `differences_among`, `differences_outside`, `data_among` and `MarkDifferences`. A paged map must keep those as sets, and leaving a version must wait for them.
- `most_data_among` is only an upper bound, which a directory of pages can give.
- A `Block` that has been read can be looked up at once, so a read must pin its pages.
- The resync still sorts by slot, and loads one run at a time. Callers still compare slots, which a sweep would move.
- A follower's queue waits at the marker of a `verify` until that stretch is loaded.
