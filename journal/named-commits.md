# Named commits: say nothing that a start may take back

## The problem

A power loss can leave the log's last sectors unreadable, and a sector can go bad under a commit that was long durable. A start gets the same
errors from both. In 0.3.0 it dropped commits that held an answered snapshot ([T116](bugs/T116-a-blind-start-drops-commits.md)) or a write that
the peer had got ([T151](bugs/T151-a-dropped-write-was-sent.md)), and refused to start over two bad sectors that hid nothing
([N310](bugs/N310-bad-sectors-under-the-next-commit.md)). Each earlier fix had only moved the guess. The peer cannot settle it, since it knows nothing of a cut.

## The rule

A commit is *named* once something far from it says that it was durable: a save of the memo, or the superblocks. A node says nothing that
relies on a commit before that. So a start may drop exactly what lies beyond both.

- Each save says where the last durable commit ends. Clients' writes already waited for a save.
- `Log::is_durable` means "named", and asking has it done. That covers some twenty callers, none of which can forget to ask.
  Pacing uses `is_written`.
- A write for a replica is sent after the save that names it, and the peer hears of a lone write with its reply.

## Options

| Who names a commit | Result |
|---|---|
| A later commit, for all but plain writes | 7 of 720 tests failed, three of them since a full disk has no room for that commit |
| The memo and the superblocks at once, whichever is first | Two more syncs of the data disk in each step. A meeting took 12 where its test allows 11 |
| The memo; the superblocks only once a save has taken 250 ms, or if the memo trails | Chosen. That test passes, and no new constant is needed |

With the second, routine entries of the audit log were exempt, to spare the data disk. They now wait like all else.

## Wrong guesses

Three tests failed with the second option, and its extra syncs were blamed for all. Two had another cause, [U21](bugs/U21-a-file-takes-back-the-room-it-gave.md).

`a_distant_link_or_a_busy_machine` also failed, and passes with the third. That is no fix: with the short patience, its case of a 40 ms disk
split by chance in 6 of 40 seeds on 0.3.0, and in 3 of 40 with the second option. The test of a meeting's syncs depends on its timing too,
and fails in 4 of 40 shifts, against 5 without this rule.

## Traps

- A dropped commit can lead to zones that the start never sees, where a stale head would later ruin the log. The superblock's `first_boot`
  voids such heads. Release 0.3.0 passes over that field, and drops it when it rewrites the superblock, so a node that goes back just after
  such a start is exposed to them as 0.3.0 was.
- Both new fields are trailers. With real daemons, one node went from 0.3.0 to this release and back, with a kill at each step, and once more
  after a start over two unreadable blocks. No step gave a loss or a copy, and `verify` passed after each.

## Cost

None for a sale that is made alone or in a level pair. One more sync of the memo for a write in a resync or a divergence, for each step of a meeting
or a decision, and for a backup's read while commits are being made. A memo that begins to hang holds those up for about 300 ms, once. None of this was timed.
