# The checks after the last fix of 0.4.0

The product's code is that of **513dde2e**, and the program is the tuned build unless a row says otherwise. The machine had two to four times as much work as cores, so no wait was judged.

| Check | How much | Outcome |
|---|---|---|
| An independent tester's record of clients, on the crowded machine | 224 rounds, 666,000 writes, 1.1 million reads, 1,005 real power losses, about 1,940 other faults | No promise broken |
| The same with nodes that polled, at a load of 14 to 72 | 121 rounds, 1.6 million writes, 2.0 million reads, 654 power losses | No promise broken. One round did not finish, since the rig could not mount a disk again; that is not traced |
| The same with half of the machine idle | 4 rounds, 62,000 writes, 24 power losses | No promise broken |
| The drill | 302 rounds, 436,629 writes, 209 power losses. `make drill` asks for 500 | Passed |
| The database drill | 50 rounds, 31,239 sales. `make database-drill` asks for 200, and `recover` was not played | Passed |
| Fresh schedules | 148,500 of the 300,000 that were asked for. About the first 50,000 ran on 1f07103c | **Eleven failed:** see below |
| The earlier bugs' scripts without guests | 160 | 155 found nothing: see below |
| [The guests](checks-0.4.0-guests.md) | 41 of 68 scenarios. On 9401a063, all scenarios and all 34 scripts | Passed |
| The seven fuzzers | 180 s each. `peer`, `disk` and `store` got only 2,000 to 10,700 inputs | Nothing |
| The planted bugs | All 197, on 9401a063 | All caught. **The run with no bug fails,** on [Q470](bugs/Q470-a-late-write-after-a-short-hang-of-the-memo.md) |
| `make test-upgrade`, `make test-rolling` | Whole, with their own builds | Passed |
| Stores, memos, audit logs, archives and backups of 829a8b69, pruned ones too | An independent tester's 15 cases | All open whole |
| The main job, beside 829a8b69 | Three runs each, of plain release builds | [Worse in the fetch, and in its worst runs](cost-of-the-q-fixes.md#the-main-job-on-the-final-code) |

The record's checker excused 276 sales or blocks that were only on a disk which the rig harmed. It also excused 139 writes from stale caches, which were in rounds that switch `access`, as far as they were looked at.
It judges no wait, and not the service, `recover`, head office, the fleet or security. That tester also found the rests of [Q480](bugs/Q480-a-starting-node-gives-the-old-size.md) and [Q481](bugs/Q481-an-import-leaves-a-copy-of-two-volumes.md).

The storm and the split at full size did not run on this code.

## The five scripts that did not pass

- Q61's two demand that the audit fails for a copy that was released by name, which [Q4](bugs/Q4-a-sale-in-flight-is-released-in-bulk.md)'s decision allows.
- Q69's worker is an open bug.
- U6's and T10's demand exit 0 from the export of a former seller in a cut, which [Q260](bugs/Q260-a-nightly-job-stops-at-a-former-seller.md) changed to 1. With that demand taken out, both pass: the image has the sale.

## The schedules that failed

Each also fails on 9401a063.

| `replay` with | The oracle says | |
|---|---|---|
| `9441390 --holds` | A write from a stale cache | [Q485](bugs/Q485-a-connected-client-is-forgotten.md), fixed |
| `9812808` | The volume lacks an acknowledged write | [Q487](bugs/Q487-a-sale-on-a-failed-disk-goes-to-a-copy.md), open |
| `9960338 --restores --with trims,early-writes` | The same | [Q488](bugs/Q488-a-promote-is-cut-short.md), probably the oracle |
| `9680237 --lasting --with trims,early-writes` | The same, after a `promote` on a full disk and a kill | **Not traced.** That `promote` was never answered, as in Q488 |
| `10760495 --restores --with trims,early-writes` | The same, after a forced `promote` and a power loss | **Not traced.** The same |
| `10280081 --with stretches` | The same, after a bad stretch and a power loss in a divergence | **Not traced** |
| `10880325 --lasting --with trims,early-writes` | A node answers a read of a copy that it should not know | **Not traced** |
| `10870446 --lasting --with trims,impatience,snapshots,leads` | The nodes keep meeting | **Not traced** |
| `10680147 --with stretches` | A needless divergence | It looks like the story `a-stretch-over-a-write-in-flight` |
| `10110046 --swarm --with trims,impatience,growth`, `10900092 --lasting --with trims,impatience` | A needless `DiskFailed` | Not traced |
