# An independent check of the tests that changed after 4758c70

Each change to a test or to the oracle from 4758c70 to 1b176d5 was read by somebody who wrote none of them. Three tests had become weaker and one rule was too wide. All four are mended, and none was found to hide a bug.

## The oracle (N122)

All four rules are of lesser failures. The stories that came with them pass.

| Rule | Verdict |
|---|---|
| The history's bound | Sound, since `named` does keep those tips. It is as loose as before: of 300 schedules, the old and the new bound each failed one if nothing was ever forgotten, and none if four times too much was kept. `history.rs` has the exact bound |
| Two link timeouts for a report of damage | Sound, by reading. The block must really have had a fault, and only a notice is allowed |
| A spare that goes with a released copy | Too wide. It also excused an EIO if another copy on that node had the block. It no longer does if that copy surely has it. Counting a copy that merely may have it gave a false alarm in 1 of 1,500 variations |
| A client that leaves as it asks again | Sound, by reading. It needs a clean close with another opening under way, lasts for one turn, and allows only a fence |

## The other tests

| What | Verdict |
|---|---|
| 2847283, H3's lost packets | The old test could not pass: 250 stalls of 200 ms do not fit in 30 s. The new one fails without the rule for stalls, with 1,211 sales |
| 2847283, H3's distance | Right. The requirement names a bad link, but also says that a pair which is worse than a cut one goes on alone, and 12 sales a second are that. The new test fails if the fair delay is five times as long. It does not notice a shorter one. Two steady writers on such a link diverge, so the guide now gives the distance |
| 9600b9a, R9's alarm in one life | Right. The two lives do not leave the very same bytes here, but no bounded record tells every such pair apart, and the alarm is the safe answer. The new test fails with the old rule. Nothing held the edge, so a case with 4,090 later writes now must raise no alarm |
| c1abbf5 and 93048f1, N120's bystander | Weaker: 32 stalls for 320, and one total for a floor in each round. Both are back, and no node may leave its peer as too slow. It fails on 4758c70 within 10 s, in 3 runs of 3. See below |
| f693a78, a release by age (N124) | Weaker. A copy that is chosen by one clock also gives `failed`, for want of the link, so that planted bug gave the expected result. The test now demands that no copy is chosen, and catches it |
| 19184a4, the diff beside a full disk (N137) | The second promotion is needed, but the copy's size had become a lower bound for no reason. It is exact again |
| 0116aeb and 9c4fda4, the memo's times (N123) | Sound, by reading. The helper stands for a snapshot, which a test cannot make, and no assertion has changed |
| f0bfd16, a stuck attach (N65); aa7ec2c, a copy to btrfs (N70) | Sound, by reading. Each reaches the same state in another way, and demands the same |
| 3f55400, 1430354, b5aa41a, 2faf99c, e5403f4 and 4388c9c | These changed tests without saying so in their subjects. Each only follows a new signature or protocol, adds demands, or ends an expected failure |

**N120's original test failed once with the fix in place,** in its only run, after 52 s on a machine with a load of over 80. One round had fewer than 60 writes, and it had no twin to show what the machine could do just then. The cause was not found.
Seven runs with the same stalls beside a twin on Unix sockets then had 273 rounds. The slowest had 135 writes beside the twin's 143, and none had under half of the twin's. So the floor now gives way only if the twin is slow too.

## A later change (N131)

Somebody who did not write 474f9e7 has read it. The old test was wrong in one respect: it demanded a time even if the pair was last level in the backup's own second, where whole seconds cannot tell that backup from one of another life. Whether that happened depended on the machine's speed.
The new test is as strict wherever a time can be known. Each case runs once with its sales in a later second, and demands a time within the old bounds. It runs again with the old timing, where a time must be within those bounds if there is one. The demands on the loss and its size are unchanged.
That second run also excuses a missing time if its sales happen to reach a later second, but the first run covers that. No bug was planted to try this.

## The changes after 6e431fa

Each was checked by somebody who did not write it.

| What | Verdict |
|---|---|
| 60798eb, the oracle's lease (N151) | Right. Three planted faults of the lease are caught as often as before. No schedule showed a read on a lease that had run out, so a story for that was added |
| 60798eb, holes that are asked for again (N151) | Right. The promotion of a copy that is really unfetched is still caught. An older gap remains: the oracle demands nothing of the forced promotion of a copy whose holes were reported as lost |
| cfcbfbc, an accept during a meeting (N152) | Right. Two planted faults fail as many of 1,500 neighbours as before |
| 8c3d35a, the memo's stamp (N149) | Right. The old test did not model a power loss, and its steps survive with a stronger assertion |
| 4d32d88, the memo's 64 runs (N150) | Weaker: three tests no longer passed the limit. 0bf61eb mends that, and was found right |
| ecfb975, N120's bystanders | Right, and as strict against the bug. Its floor is 1 to 8 writes lower on average |
| 97e13a2, N132 and N135 | Right. It ends two expected failures and adds cases, which fail without the fixes |
| 18fdb55, the oracle's fences (N165) | Too wide: it excused a planted fence of an outdated node's holder. 2f38890 narrows it, and was found right but slightly wide, so an earlier client's write must now be unanswered too |
| f7d1d64, the synced stamp (N149, N173) | Right, since the old tests did not model a power loss. It drops the test of a snapshot of the memo's disk, which is no longer found out, and one step had caught a real restore after a step of the clock |
| d8f45c5, the oracle's fences (N165); 8b03dea, an argument of the stamp's test (N178) | Right. The first only narrows an excuse, and the second changes no assertion |
| 031e513, the oracle's cache of a new holder (N186) | The old rule was wrong, but the new one hid a planted bug. The checker's narrower rule has its place |
| 9254813, the oracle's time for being current (N180) | Right, by reading |
