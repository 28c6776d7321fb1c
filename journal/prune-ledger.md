# A prune deletes only on a recorded fact

`crates/backup/src/prune/mod.rs` has the steps, and `ledger.rs` what is recorded.

## The problem

A prune deleted whatever no listed record named. A tester made that destroy everything in five ways ([Q40](bugs/Q40-a-depots-key-destroys-backups.md),
[Q41](bugs/Q41-a-late-write-or-a-second-prune.md), [Q42](bugs/Q42-a-missing-or-late-record.md)). The options below were weighed on paper, and only the chosen ones were built.

## Where the facts are

| Option | Verdict |
|---|---|
| Keep each mark in `kept/pruned` for ever | 35,000 objects a year, which each depot would list at each step. A late mark would hide a backup |
| "All below this number that is not listed was removed" | That is absence again. A slow side has a low number |
| **One numbered ledger, created conditionally** | Chosen. A depot reads it when it changes. Each prune begins by writing one, so the same object stops earlier prunes |

Marks are still written, for depots of 829a8b69. The first ledger takes in what that build had pruned: the names that records have without a plan, and folders without a layer whose objects others use.
That build's prune does not write the ledger, so what it removes afterwards counts as missing.

## Late requests

A lock cannot help: `--unlock` may break a live one, and its deletion may land late. So each request must be harmless whenever it lands.

- **Deletions.** Each try at a merge has a folder of its own, and a removed name never returns. So nothing that was garbage is ever named again.
- **Editions.** Reading a refused write back is not enough. If the next prune keeps *more*, it never writes that edition, deletes the merged layer, and the late record then names nothing.
  The ledger could say which edition counts, but the recipe and earlier builds take the highest. So the folder's name has the edition, and the next prune takes that number before it deletes anything.

## A thief's claims

A thief has all that the depot has, so no proof tells his record from a true one. Only time can.

| Option | Verdict |
|---|---|
| Keep what an earlier prune saw as an end | The last true backup usually arrives after that prune |
| Keep each backup for some days, whatever the rules | `--keep 1` would no longer make room, and scripts expect it to |
| **Three days, if the rules reach back that far; and the last of each side for ever** | Chosen. Adding a rule never keeps less. [Q410](bugs/Q410-a-stolen-key-under-short-rules.md) widened it to any rule that keeps a past |

## What the tests catch

The seeded test at first ended a turn at any request, and found none of three planted faults: nearly all requests are for data. It now ends turns mostly at records and the ledger,
and finds a prune that overlooks a new plan. It does not find one that leaves an edition's number open; `no_write_of_a_killed_prune` does. No test fails without `Ledger::check_latest`.

## Room

A removed backup may stay as a base, unlisted. That makes the decision one write, and the merging a matter of room alone, which any later prune can finish.
A removed backup on which several lie is not merged at all, since each of them would get a copy of its blocks.

## Wrong at first

An independent tester found ten faults in the first version, Q230 to Q239 in [bugs/](bugs/). Two were the old mistake again: a new ledger took the absence of its facts for proof,
and so did a prune that found an edition missing.
