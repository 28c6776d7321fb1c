# The base

## The problem

Two versions cannot show who changed what. Tried as an operator would, the loser of a split had made 206 changes, and the runbook
listed 225 rows: twenty were the winner's own refunds, and a voided sale was missing. With the version from before the cut, the same
comparison found exactly the 206. `diff --files` had the same gap, and filled it by guessing from files' times.
A divergence also fetched the old data under each node's own writes, which that node had just thrown away.

## Which version is it?

| Option | Why not, or why |
|---|---|
| Each node's branch from its first lone write, as it is | With a write in flight the two nodes' branches differ, and after a second cut in a resync one is long out of date. Planted as bugs, these fail 35 and 11 of 400 random schedules |
| Both nodes branch at agreed places in the feed, all the time | The last such place is older than the cut, so mirrored sales would look like the loser's. It also costs the level pair |
| Keep the old data under every unconfirmed write | That is work on the path of every mirrored write |
| **Name the base by the history, and treat a branch as a candidate** | Chosen |

The base is the version whose tip is `History::common` of the two sides. Mirrored writes have one order, so at a cut one disk has a
prefix of the other's, and that node's branch is exact. The other's differs only in its writes in flight, whose blocks it recorded with the
branch. It marks them as missing, and fetches them from the peer. A node whose branch proves nothing fetches the base as it would a copy.

A base's id is a hash of its tip, and it is read, surveyed and fetched under that id like a snapshot. So it needed one new message, which
lists a node's bases, and no new kind of export or stream. 0.3.0 never gets that message. It drops the branches at a start, and ignores the notes.

## What the simulator found

The oracle checks each base on each audited disk: that it never changes, that both nodes' are equal, that each side descends from it, and
that it has every write which both were owed. At the end, a copy that came straight from a level pair must have its base on both nodes.
A planted bug that drops the branch at a start fails 4 of 400 schedules by that last check, which also found these wrong guesses of mine:

- **The branch was moved into the base.** A follower that wrote alone beside a replica proved a base at once. At the meeting the peer's
  writes turned out to have been in flight only, so the replica went, and the base with it. The base is now a branch of the cut, which stays.
- **A node branched only while it had no changed blocks.** A former leader can have those from writes in flight. It now always branches,
  and the proof decides. A write through the peer drops the branch, since both sides then have more.
- **A write in flight that was made again through the peer** left its blocks missing, though they were right. Those second tries are now noted.
- **The winner worked out the copy's base by itself.** Beside an old disk and a short history it proved less than the loser, and the two
  disagreed. Only the node that makes a copy names its base now, unless that is 0.3.0.
- **The same writes were taken to have one tip.** A history that lacks a generation cannot shorten a tip, so after restores the two nodes had two
  names for one base, and one could not fetch it (seed 2237 with `--restores`). A node now takes the peer's spelling for a copy's base, and branches it
  from what it has under the other name. Before `resolve`, both take the longer spelling.
  Seed 770183 with `--lasting --with leads,impatience` was the same bug: it fails at 37ce8e1d, and passes there with 14036091 alone.

The older tests found that the peer's used bytes had been taken for what its volume needs. With a cut among them, `empty` was refused and a full
follower never came back (T62). A leader now gives its cut up to a full peer, and tells it a bound without what is still being freed.

## What has no base

- The sides parted at a version that neither kept: after a restore, some promotions, or a merge to which only the loser switched.
- A second cut in a resync, if the follower has both a write through its peer and a write in flight that was not made again. Its branch then
  lacks a few blocks that the leader's older branch has. Two incomplete bases could complete each other; that was not built.

## Only an exact base

The histories can show less than two sides share ([U360](bugs/U360-a-base-that-is-too-old.md)). `History::exactly_common` therefore looks at
the generations that only one side has, and names no base if:

- one is a *stand-in*, whose one write holds other writes' data: a merge, a promoted snapshot, or a renumbering. The history keeps its newest stand-ins.
- both sides begin with lone writes of the same node. That is how a renumbering by 0.3.0 shows.
- one is forgotten, unless both sides' marks count from within the common version. So a long divergence keeps its base.

| Option | Why not, or why |
|---|---|
| Keep the exact version | It is a moment in the first life, or half of a merge. No node ever set it aside |
| Mark a renumbering by leaving out its `writer` | The hold and the late writes read that field |
| Give it a parent that nobody wrote, as a merge has | Likewise, and it shifts every such schedule |
| **Mark it in the last 24 bits of its random id** | Chosen. No format changes, and 0.3.0 passes it on. One other generation in 16 million costs a base by chance |

Wrong guesses: a generation without parents is no stand-in if a new follower wrote it. And a merge's own copy must be compared with the winner,
not with the merged version, which cost 16 of 600 schedules their base.

A write that was in flight at the cut, reached only the peer's disk and was then made again alone, is on both sides and not in the base.
The oracle still allows that. Its rows are listed as conflicts, and get no SQL.

## What it costs and gains

`experiments/cost-of-the-base.py`, with 1 GiB of data overwritten at 15,000 writes/s for 10 s. One unoptimised build ran with and without
the cut, alternately, twice each, on tmpfs and a busy machine. So only the counts of bytes mean anything.

| MiB | Without | With |
|---|---|---|
| Used, after 10 s alone | 1,291; 1,298 | 1,516; 1,518 |
| Used, after five flaps | 1,071; 1,065 | 1,185; 1,162 |
| Sent in a divergence, after 10 s on one side and 3 s on the other | 893; 893 | 608; 608 |

A divergence sent twice the union of the two sides' blocks, and now sends their sum. That is half where they do not overlap, and the same where
both wrote the same blocks. Flaps keep one branch, whatever their number. CPU for a write varied from 47 to 158 µs and p99 from 1.5 to 20 ms, as
much between equal runs as between the two, so **the cost in time is not measured yet.** Two costs are known by reading:

- An overwrite beside a branch goes to a new slot, and the sweep moves it home after the branch is dropped. A follower always paid that. Now the seller does too.
- Beside a second version the map reserves a spare cell for each segment. That is one more sync at a store's first cut, which no write waits for.

A base in a divergence shares nearly all of its blocks with the volume or the replica. A full disk therefore gives it up only if it has some block that neither has.

## When a base is given up

The base of a cut goes sooner: once the disk is down to its `reserve`, or the other node is too full to catch up.
So a plain cut needs no more room for it. In a divergence, and beside its copy, a base takes room only for the blocks
that both sides have overwritten. A base that has been given up is not fetched again.

## `diff --files`

It compares each side's tree with the base's, by inode and birth time. The rules that judged by dates are gone, and with them `unnamed` for a
directory that both sides changed. Without a base it lists only the files with new data, which the blocks show exactly.
