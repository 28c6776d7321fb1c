# The only writer leads

## The problem

A write through the follower crosses the link four times: to the leader, back with its place, and then with each node's news. One through the leader crosses it twice.
A meeting gives the lead to the writer. But after a planned move of the service, or in a new pair, the writer followed until the next cut.

## The options

| | Outcome |
|---|---|
| End the link, and let the meeting choose | It would work beside 0.3.0 too. But it is a separation, in the audit log and in health, and a hiccup at that moment makes lone writes |
| The leader lends only the order of writes | Snapshots, `verify` and copies have places among the writes, so each would have to recall it |
| **The two ends of the feed change places, on the same link** | Chosen: `session/lead.rs`. Nothing is stored, and no state of the pair changes |

## Why it is safe

The change happens only when each node has confirmed every write to the other, and nothing else is under way in which their parts differ. Both volumes then have the same writes, and neither has a tail.
No disk records who leads. So a cut or a crash at any step leaves exactly the files of an idle level pair. Each node's clients keep their generation, and the places go on counting.

At most one node orders writes at a time: the leader stops before it sends `YieldsLead`, and the follower begins once it has that. A message never overtakes one of its own lane or a more urgent one,
so the question and that answer come after all that was sent before them. The node that waits for an answer sends nothing that depends on its part.

## When

After 64 writes over at least 2 s, with none from the leader's clients. Two nodes that write in turns so change at most every 2 s. The follower asks at a moment when it has no write under way,
so as a rule one write waits for one round trip. A load that never pauses is held back once, after 256 writes, until those under way have ended.

A peer of release 0.3.0 does not know the question, and is never asked. The follower then pays two round trips as before.

## What was checked

In the simulator, with a link of 4 ms, a write through either node comes to take under 3.5 crossings, from over 4. `--with leads` changes the lead after a write or two.
The simulator's other schedules and incidents never change it, but for `--with shipped`, so that each test of a follower keeps one.

Of 5,000 such schedules one failed, by the older [U120](bugs/U120-a-retry-lands-twice-after-another-verdict.md). Three planted bugs of the change are found.
On real daemons it changed back and forth under load, and beside the real 0.3.0, on either side, the lead stayed and both volumes were equal. What it gains there was not timed.
The benchmark's row for the follower now has the change in it, once that load has run for 2 s.
