# N74: Rare orders of faults cost a needless fence, copy or error

Status: open
Found by: the simulator, in fresh seeds, and among the neighbours of its stories.

All the seeds that this file once listed have been traced. N75 to N77 were bugs, and are fixed. N78 to N85 were mistakes of the oracle. Two kinds of those are left, and later runs found more. None loses a write or gives a wrong answer.

## A client is fenced for its own first write

A client's first write makes an `auto` volume exclusive on the peer, and its own node is killed before its memo says that the client has written. At the next meeting the client is fenced, until `hold --unfence`.
The history names only the node whose clients wrote, so that write might be another client's, and the fence is the safe answer. To avoid it, every client's first write would have to wait for the memo.

The same happens if the memo still says that the client once opened the volume while its node was alone (seed 41011115 `--swarm`). An attempt saved the end of that state at each meeting. The extra commit held up a meeting on a slow disk until the peer wrote alone, as `a_first_lone_write_waits_for_a_meeting_that_is_slow_but_moving` showed. A divergence is worse than the fence, so that was undone.

## A copy of writes in flight holds an acknowledged write

A diverged node acknowledges a write, its peer merges, and the node is killed before its store says that the write was confirmed (seed 58071328). The write is then in doubt, and a merge may have replaced such a write, so its blocks are also kept in a copy. The volume has them too, and an operator releases the copy.
The memo's stamp names that write. But a stamp can also name a write that was only in flight, so it does not prove that the copy is needless.

## Not yet traced

Any of these may be a mistake of the oracle.

| Story | What the oracle says | At 72656f3 |
|---|---|---|
| `overtaken-without-need` | A write fails as late beside a format and a hung disk | It fails too |
| `a-guests-connection-is-closed-without-need` | A guest's first write also ends in a copy of writes in flight, and its connection is closed | It passes, so N54's fix is the likely cause |
| `a-false-divergence-after-two-restores` | The pair diverges, although one side has no write of its own | It fails too |
| `outdated-after-a-fill-beside-a-hung-memo` | A disk that was filled while its memo hung is outdated after a power loss | It fails too |

Seed 69529472 of `--holds` gives a needless error at bf0e466, and did not shrink.

## Tests

Those four stories, `fenced-without-need` and `a-doubt-copy-with-no-doubt` have a `known` line, so `no_story_fails_unless_it_is_listed_with_that_lesser_failure` demands their failure.
`a-first-write-that-no-memo-has` showed that fence on a node whose disk is out, which [N54](N54-a-guests-unanswered-write.md) has ended.

## What is left

All of them. Each errs on the safe side.
