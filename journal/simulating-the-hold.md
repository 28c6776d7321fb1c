# Simulating the hold

**Problem.** The hold was written against real file systems, where a race of a few hundred microseconds almost never shows.

## How it is checked

`twinvol-sim run --holds` runs the usual faults on a volume that is exclusive, or that becomes so in mid-run. Its clients are processes or addresses, with one connection or several.
They leave cleanly, vanish, die and reconnect, and operators take, release and unfence. These schedules have their own seeds, so the others are what they were.

The oracle's main rule is the user's (`oracle/holds.rs`). A client that has had a write acknowledged has a cache until it leaves cleanly or ends. It must never write on top of a later write of the
other node's clients, nor read one while it holds. The other rules ask for a cause for each refusal, eviction and fence. `oracle/knowledge.rs` holds every schedule to `current`, and asks that
the writes which a node had seen on its peer are on its disk once the pair is level, unless it reports a loss. What is let pass is in `oracle/excuses.rs`.

## What it found

Each but the last has a story in `crates/sim/tests/incidents` that fails without its fix.

| Bug | Effect |
|---|---|
| A follower's news of a new client cancelled the hold that its formatting write had just won | Two holders |
| The news that the volume is exclusive overtook earlier writes, which then took the hold | Two holders |
| A node took the hold between its standing and the verdict | Two holders |
| A merge was cut short after the loser's switch | The winner's holder wrote on the union |
| An eviction was not on record, since the disk was out, and the node restarted | The evicted client held again, with a stale cache |
| A client past its grace period was fenced only when the peer's write reached its node's volume, which on a guest is never | It wrote with a stale cache |
| An eviction missed a client that was back after its grace period | A fenced client held the volume |
| One confirmation answered two evictions | The second was reported before it had happened |
| A meeting that was cut before its verdict forgot what the peer had | A loss went unreported |
| A node restarted between meeting an empty disk and beginning to fill it | A false loss |
| A guest came back as the leader | A connection was closed on a level pair |
| The daemon recorded that it had had a volume before that was durable | A new pair that crashed at once needed `accept` |

## Can it fail?

Seven bugs were planted, and the random schedules caught each, at 7f38fad: `two-holders` at seed 1, `switch-under-holder` at 14, `no-fence` at 6, `forgotten-hold` at 0, `hold-never-passes` at 234,
`forgotten-loss` at 7 and `current-while-behind` at 1.

## What it does not cover

Two nodes with different `access` settings, how the daemon tells one client from another, and the audit log's entries. The hold must pass within 3 s of simulated time in a schedule, and within 10 ms only in a story.
A connection that has only read has no cache, as far as the oracle is concerned.

## An independent check

Somebody who had not written these checks read them at 327b05c. No check that an acknowledged write is on disk had become weaker. But these excuses are wider than they need be, and **have not been narrowed yet**.
The first five could hide a stale read, or a write from a stale cache.

| Excuse | What it should require |
|---|---|
| A pinned holder reads old data | That it still holds. `lapsed` is never cleared |
| A node's record of a holder is gone | A disk that is really out. It now drops every client known by address, and skips the first turn after a start |
| A client known by address lost the hold while away | That no operator had evicted it |
| `Unfence` drops live holders' caches | An open eviction that is aimed at that node |
| A fenced client's write makes no holder | That the write began before the fence |
| A connection that outlived its node's disk is closed | That the connection is older than the `attach` |
| A holder is evicted unasked at a meeting | Two holders, or a volume that cannot serve |
| A loss is reported after a disk fault | That fault. One now excuses reports for the rest of the run |
