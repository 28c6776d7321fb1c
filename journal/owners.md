# Giving the write path its own owner

## The problem

At db6b3e52 a mirrored write was a side effect of polling the whole node. It ran through 203 source files on the leader, and about 15 queues.
With one write in flight, moving it took about 40% of `mirror`'s time, and judging timeouts 17%. `Versions` had 45 fields and 484 methods in 32 files.
[Moving files](layout.md) had not helped: before that move the figures were 381 methods and 117 files. A part is as large as the fields that it can reach.

Choosing where a write goes could end the link in five ways, so nothing could ask the question without acting on it, and `status` could not say why a write waited.

## The plan

| Step | | State |
|---|---|---|
| 1 | Take the log out of `Versions` | Done |
| 2 | Make the route a value | Done |
| 3 | Split the turn: the write path runs in each, and all else on an event or a timer | Done, but for [what is left](#what-is-left-of-the-turn) |
| 4 | One rule for leaving a slow peer | [Not done](leaving.md#one-debt) |
| 5 | Put the dating of late writes behind one call | Done |
| 6 | Split the daemon's event loop | Done |
| 7 | Split the rest of `Versions`, a part at a time, before a feature touches it | To do |

Steps 1, 2 and 6 must leave the simulator's traces as they are. None of them is meant to gain speed, and none was timed.

## The route

`node/route.rs` has two pure functions. `side` says whose volume serves, and `route` where a write goes or what it waits for. The session gives
them one `Role` in place of five questions. What ends the link or closes a client happens before them, in `prepare_for_writes`.

The route used to borrow the feed, which is why it could not be kept or shown. The feed is now passed beside it. That costs one `expect`, that a leader has a feed.

The three flags for a guest's waits for its memo became `MemoWaits`, which reports what it has found and does not act.

One thing differs in principle. The old code chose the side before it ended the link, and used that stale answer afterwards. The new code asks again.
All 300 traces of `scripts/traces 25` are the same.

## The turn

`Node::pump` (`node/pump.rs`) has the order of a turn. The chores are in `node/tend.rs` and `session/chores.rs`. Each runs in a turn with an event
or a message that is not the path's, and otherwise only when its row in a table says so. The row is the negation of the chore's own first conditions,
and stands beside them. Nothing was timed.

Three designs were weighed, and only the last was built.

| Design | Why not |
|---|---|
| One `tend`, before the path | It changes the order of messages, so the traces could show nothing. A pulse must also follow the chores whose results it tells |
| One flag, set by events and by a `tend` that leaves work | The path makes work too: a write that finds no room gives up a snapshot, and a commit frees an answer. Each such place would have to set the flag. And one `verify` would have every part polled |
| A row for each chore, read in each turn, at four places in the old order | It still reads some forty fields in each turn |

Two things show that nothing is skipped wrongly. In three seeds of four, the simulator runs each chore that was not due, and fails if that makes an effect,
changes the store, starts a read, or queues a message or an answer. That misses a change within the chore's own part, and would even hide it. So the fourth
seed really skips, as a daemon does. All 480 traces of `scripts/traces 40` stayed the same, a quarter of them of such seeds.
The planted bugs `snapshots-tended-late` and `answer-tended-late` each failed six of eight seeds, which are all that check.

`Store::start_sync` was thought never to have work. It starts no sync, but it does hand over what completions have called for, such as a checkpoint's next step.
So it stays, as `follow_completions`.

### The path as a type

`Path` (`path.rs`) has the six steps of a write. It borrows the writes, the versions, the reader, the hold, the pacing and the feeds, and cannot reach the phase,
the timers, the leases or a session's chores. Whether a write may go anywhere reaches it as a `Route`. It is made anew for each step, since a chore between two steps may end the session.

The disk's check, the meeting, openings, the receiver of a resync, the marks, the switch and decisions then became chores too, each at its old place in the order.
`goes_on` became one timer for each kind of work (`Resumed`), so a skipped chore that asks for a turn is seen even if another has asked already. All 180 traces of `scripts/traces 15` stayed the same.

The disk's row has one constant: a commit or a save that has taken under 1 ms is no stall by any limit. The row for openings is the hold's revision, since to look is as dear as to do the work.

### What is left of the turn

- The pulse is still built in each turn, to see whether it has news. It has twenty fields, which the path itself changes, so its row would be the pulse again. It takes 0.6% of the leader's loop.
- So are both judges of a slow peer, with 1.3%, and the check of stale caches, with 1.2%, which must come before each turn's writes.
- The table of chores wakes nobody. One that needs a turn of its own sets a timer, or waits for the next heartbeat.
- `Path` still reaches all of `Versions`, and not only the log.

## The dating of late writes

G38 stays, and so do its 1,100 lines. They are now `writes/dating/`, whose state no stage can reach. `Writes::vet` is the one call that decides: it gives a write back, or has refused or parked it.
The stages only tell `Dating` of each write that gets a place, and of a session's beginning and end.

## The event loop

`EventLoop` had 44 fields in one file of 835 lines. The data disk, the way to a stop and other threads' calls now own theirs.
Three flags for displaced files became one enum, and three for a stop joined its phase. The simulator does not run this code, so the incidents on failed and
displaced disks, starts and stops checked it.

## The check

A reader who wrote neither compared the event loop with the old file, and most chores' rows with their work, and found no fault. That was by reading only, and left out `Readable`, `Surroundings` and `Copies::announce`.
