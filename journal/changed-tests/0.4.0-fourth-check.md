# The changed tests from a37576fb to 04f0ffc8

Each change to an existing test, oracle, drill, planted bug or promise was checked by somebody who did not write it. The verdicts are model-labelled, and rest on reading alone.
None can hide a lost write. The first row can hide a wrong answer. Only the two mends that say so have been made, and an independent tester found both sound.

## Looser

| Change | What it lets pass | Mend |
|---|---|---|
| [`a_gap_does_not_double_a_sale`](0.4.0-answers.md) | It passes only because its sale has few lines. A shared parent no longer holds a new row back, so an amended line is doubled if over 32 rows have its sale's key. That now needs no gap: a changed log file will do, and `recover` exits 0. The known issue has no test | [Made](../bugs/Q303-a-line-of-a-long-sale-is-doubled.md): a parent holds a row back again, and a test has a sale of 40 lines beside a changed file |
| [The database drill](0.4.0-answers.md) | It applies no delete, so no test sends one through a real divergence. Its model has lost the rule that a booking goes with its payments. The oddity of a partition's foreign key now passes whatever that key does, though Q25's test still has it | Add a round in which the loser writes only one database and has no row in conflict |
| [The pacer at 5 ms a lot](0.4.0-doubling.md) | Looser than the new rule. Writes take 1 ms without a resync and 6 ms with one lot, and the test demands 11 to 16 ms. The pacer doubles the latency of its least pace, not that of no resync | Keep the old limits of one or two lots, and double only what remains without that lot |
| [The two tests of a long queue](0.4.0-doubling.md) | They now see a quick write first. None has an overload that outlasts the ten minutes for which that is kept, and which then passes for a slow disk | Run one past `QUICKEST_KEPT` |
| Not recorded: the golden `Standing` | Every sample now has `spare_blocks`. None keeps the bytes that earlier builds of protocol 17 send | Keep one old line, which must still decode |

## Promises of 829a8b69 that no longer hold as written

| Promise | Why | Mend |
|---|---|---|
| A used ticket outlasts restarts until somebody else writes | [A move of the data](0.4.0-losses.md) now voids it. The reversal is right: those bytes may be a restore, and a refusal costs only a restart of the guest | Keep it as the cost of Q218. The changelog names only the memo, and should name the data |
| `recover` needs a few hundred MiB, and a byte for each change | It keeps a hash for each value of each delete that waits. By arithmetic, a purge of ten million rows of five distinct values takes over 1 GB. No test measures that | [Made](../bugs/Q304-a-purge-that-waits-fills-memory.md): the values go through the sorter, and a test purges two million of them beside a changed file |
| A conflict has one of eight reasons | A void that the winner never touched is `maybe_moved` beside any changed file. Until now that took a gap, or a sign of a move. It errs on the safe side | Keep it as [the rule's cost](../recover-deletes.md#the-cost) |

O86 still holds. Every delete is listed, and no promise says that one gets SQL.

## As strict, or rightly outdated

| Change | Verdict |
|---|---|
| [The other tests of `recover`](0.4.0-answers.md) | Outdated by the rule that deletes wait. Lists and rows are still compared exactly, and both databases still apply a void. `SEATS` avoids the rule's cost, as its record says |
| The backups' receipts | Stricter. The newest record has lost its excuse |
| The judge's `Abort`; the guest's runner; the two new tests that the third check asked for | Stricter. The simulated runner now shares `guests_patience` with the real one, so only Q71's two tests judge that |
| [The pacer's other limits](0.4.0-doubling.md) | Outdated by the new rule. They allow 2.05 and 2.1 times the latency, and have higher floors. The fifth is exact |
| [The planted bug of a repair](0.4.0-losses.md) | The same mistake. It was not run |
| The tests of Q216, K16 and [U200](0.4.0-splits.md) | Stricter: they must now pass, with the same steps |
| [The oracle's write that a memo holds up](0.4.0-two-false-alarms.md) | Stricter: the allowance is gone |
| Not recorded: G60 has lost "over any minute" | That is its wording at 829a8b69 again, and its tests keep their limits |
| Not recorded: the frames' buffers, the fuzzer's, and `Till::on` | The same steps |
