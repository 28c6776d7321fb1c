# N36: Failures of the last fresh seeds

Status: fixed
Found by: the simulator, from seed 27,000,000 on at e6ef57f, from 28,000,000 on at 4f0aba3, and from 29,000,000 on at 1a0547d.

Each has been traced, and has gone to the bug that caused it.

| Story or seed | What the oracle said | Cause |
|---|---|---|
| 29013187 and 29062385 | No version on a disk has an acknowledged write | [N30](N30-a-long-trim-as-mirroring-starts.md) |
| `a-loss-is-forgotten-after-a-power-loss` | A loss is forgotten | [N41](N41-a-loss-is-forgotten-after-a-power-loss.md) |
| `two-restores-around-a-broken-disk` | No version on a disk has an acknowledged write | It had only been hidden: 9 of 4,000 neighbours still failed. A node that numbered its writes anew wrote off their old numbers in the memo, and its disk failed before the commit with the new ones. The last fix of [R9](R09-reused-write-numbers.md) ended that; none of 12,000 neighbours shows it. `a-disk-fails-as-its-writes-are-numbered-anew` is one that did |
| `closed-without-cause-after-a-rollback` | A connection is closed without need | [N40](N40-generations-after-the-hello.md) |
| `accept-on-a-failed-disk-beside-a-restored-peer`, `a-copy-reads-old-data-after-two-promotions` and `loses-the-hold-without-cause` | A node is current without a write, a copy has old data, and a client is fenced without need | The oracle's mistakes, [N42](N42-more-mistakes-of-the-oracle.md) |
| 27022265, 27022761, 27026582 and 27038562 | A false loss, with a history of 8 | They no longer failed at 1a0547d. Three fresh seeds that failed in the same words were [N57](N57-a-false-loss-of-a-write-that-was-heard-of.md) |
