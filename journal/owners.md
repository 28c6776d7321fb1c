# Giving the write path its own owner

## The problem

At db6b3e52 a mirrored write was a side effect of polling the whole node. It ran through 203 source files on the leader, and about 15 queues.
With one write in flight, moving it took about 40% of `mirror`'s time, and judging timeouts 17%. `Versions` had 45 fields and 484 methods in 32 files.
[Moving files](layout.md) had not helped: before that move the figures were 381 methods and 117 files. A part is as large as the fields that it can reach.

Choosing where a write goes could end the link in five ways, so nothing could ask the question without acting on it, and `status` could not say why a write waited.

## The plan

| Step | | State |
|---|---|---|
| 1 | Take the log out of `Versions` | To do |
| 2 | Make the route a value | Done |
| 3 | Split the turn: the write path runs in each, and all else on an event or a timer | To do |
| 4 | One rule for leaving a slow peer | To do |
| 5 | Put the dating of late writes behind one call | To do |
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

## The event loop

`EventLoop` had 44 fields in one file of 835 lines. The data disk, the way to a stop and other threads' calls now own theirs.
Three flags for displaced files became one enum, and three for a stop joined its phase. The simulator does not run this code, so the incidents on failed and
displaced disks, starts and stops checked it.
