# The audit log

## The problem

A resolve or release that took effect must never be missing from the log, whenever the node dies. The
store and the log are two files with two syncs, so there is always a moment between them. And the log must
not be able to stop or slow a write, even on a full disk. Reading the code added three difficulties:

- Half of all decisions are not asked of this node. They arrive as a message, in the middle of a meeting
  that holds clients' writes. A release may arrive days late, from the peer's tombstone.
- A resolve that one node has adopted can still be undone at the next meeting.
- After a release, the store has nothing left that says what the copy was.

## Options

Only the last was built. The others were ruled out on paper.

| | Why not |
|---|---|
| Log the node's notices | A notice comes before its commit. A crash then leaves an entry for what never happened, or the reverse |
| Sync an intent, act, log the outcome; compare with the store at start | The peer's node would have to sync its log before it adopts: clients' writes wait for the log, or a full disk blocks the release that would make room. And each kind of decision needs its own reconciliation, from traces that the store does not keep |
| Keep the whole log in the store | Nothing could read it but twinvol, a damaged store would take it along, and snapshots would grow for ever |
| **An outbox in the ledger** | Chosen |

The ledger is saved in the same commit as every decision anyway. So the entry goes there, at no extra sync,
and a thread copies it to the file once that commit is durable. There is no reconciliation: what is in the
outbox happened. After a restart, the thread looks for each waiting entry in the end of the file, and
appends those that are absent. A failed write and a replaced file take the same path.

When the thread has synced, the ledger drops those entries and keeps the log's length and head instead. That
anchor is what tells a torn tail from a cut one: before it, everything was synced. It is saved at once after
a decision, which is one more commit, and otherwise rides with the next ledger.

Cuts and verdicts change nothing in the store. Giving each a commit would have put a sync into every meeting,
while first writes are held. They are written at once and synced within a second instead, and a power loss can
take that second.

The hash is SHA-256 over the line's own bytes, so `sha256sum` checks it; a test runs the manual's script.
There is no signature. The node's key lies next to the log, so whoever can rewrite one could sign with the
other. A head kept elsewhere is the only real defence, hence `--pin`, and the head in the daemon's own log.

## Measured

Two debug builds on loopback, on a machine with a load average of about 50 from other work.

| | |
|---|---|
| One flap, with a write (ten flaps, by pausing the peer) | 5 lines and 1,252 bytes; 1,012 on the other node |
| Syncs of the log in those flaps (`strace`) | 20 |
| With the log's `fdatasync` delayed by 15 s (`strace -e inject`), one write in flight for 10 s | 29,826 writes, the slowest 19 ms; `AUDIT_LOG_BEHIND` appeared, and cleared |
| `audit` of 200,000 entries, 50 MB | 1.2 s, 201 MiB |

Not measured: what the log's two syncs a flap cost the store's syncs on the same file system.

## What holds it

- The simulator cuts both nodes' power after every step of a resolve, a release and a revert, with 8 seeds
  each, and compares the outbox with the store. The planted bugs `early-deed` and `forgotten-deed` show that
  this can fail. Its random schedules run with the outbox on, but do not check it.
- `audit/tests.rs` tears the file's tail at every seventh byte, and changes every byte.
- Real processes: kills under load, a full disk, and tampering. No test cuts real power under the file itself.

## With neither the log nor the data disk

While the data disk is out as well, the memo keeps the oldest 6 KiB of decisions and losses, which as a rule is dozens.
A further setting is refused, unless it changes the keys. Another 2 KiB are kept for `hold`, `accept` and `service`,
which are then refused too. What had waited on the data disk beyond that room is logged only if that disk comes back.
A change of keys that had no room, and went with the daemon, is logged at the next start, without who asked.

## What went wrong

- The test with kills failed on its first run, and the test was wrong: it began a fresh record of the
  load's writes in each round, and so expected zeros where the round before had written. It now keeps one
  record through all rounds and checks both nodes against it at the end. Seed, timing and load are the same.
- A deed's time first came from the clock as read at the start. A server that boots with a wrong clock would
  have had wrong times until its next restart, so the node now follows the wall clock each second.
