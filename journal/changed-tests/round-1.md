# Fault tests that were changed after they failed: a second reader's review

A fault test that fails means that the system gets fixed, unless the test is itself wrong. Then its
replacement must be as strict, and someone else checks that. I wrote none of these tests, nor the code
under them. I read each diff, and asked whether the old test was wrong and what the new one lets pass.
Where an excuse looked wider than its reason, I narrowed it and ran the simulator to see what failed.

**Each change had a real reason, but many excused or dropped more than it called for.** Those are
tightened, apart from what is listed at the end. One (61f281d) excuses a real limit of the system that
`docs/guarantees.md` denied. Narrowing the others uncovered no bug in the system.

## End-to-end tests

| Commit | Was the test wrong? | As strict? |
|---|---|---|
| d39169b, forty flaps | Yes. `separated` is also the state during a meeting, so some cuts were never noticed | The workload is harsher, but the new count of links follows from the loop itself. **Added:** more than 10 ends of mirroring, which the workload does imply |
| ea379e6, wording | Yes, it guessed words that nothing promises | Stricter, but the metric for changed data was no longer checked. **Added** under its real name |

## The drill

| Commit | Was the test wrong? | As strict? |
|---|---|---|
| 641ad85, date of a power loss | Yes. The kill came before the event that explained it | Yes. Only the start moved, to when the disk is hung; separations still count from the end |
| 90a2ce9, `--disconnect-clients` | Yes, though the documents mention only the disconnection and not the EIO before it | Stricter: only that node and flag excuse anything, and copies are compared whole on both nodes |
| 73c8dc9, old disk | Yes. The status that vouched for the disk came from the one before | Yes, and its unit test no longer hides the samples |
| 3c15fec, full disks | A new scenario | Errors are judged more strictly. The size of a resync is no longer checked in any round with a disk fault; see below |
| 7a5970d, the filler file | Yes. The cause is inferred, since the disks were not kept, but its return is reproduced in a test | Yes. No rule changed |
| 285be9c | Only adds a scenario | Yes |

## The simulator

| Commit | Was the oracle wrong? | As strict? |
|---|---|---|
| 703e594 | Yes, on all four counts. A write applied again may still arrive by its first attempt | Yes |
| eb65fa4 | No: the system was fixed, and the oracle learned to count freezes | Stricter |
| 0274e64 | Yes. A copy is owed only once both have adopted | Yes, once 3e2a15b had narrowed its excuse to merges |
| d45213f | Yes. Each excuse needs a replaced disk, and the writes that may now fail are still judged by the oracle | Yes. The backup that it excuses is refused, which loses nothing |
| 84234a6 | Yes | No: after one EIO at any time, `verify` could report any difference for ever. **Now** only if a disk erred during that verify |
| 2c22116, f8a1702, ce5f23e: zeros | At first: zeros that replace zeros lose nothing | No. It grew until no acknowledged trim was protected once either node had forked or been restored. **Now** only where the other side has zeros too, or went back to zeros and wrote over them |
| ce5f23e: writes in flight | Yes: such a backup looks like a crash | No. It took the node's word for what was in doubt, so a node could excuse any loss. **Now** those blocks must also be among the last written. The documents said that it takes a power loss; a cut is enough, and they now say so |
| 3e2a15b | Yes | No: a disk that was ever full excused any failure. **Now** only a stall is excused, never an error. The documents now mention the stall |
| 752ccb4 | Not a correction: a stronger audit | It stopped auditing the *source* of a resync. **Restored** |
| a98b030 | Not a correction: wider zeroes | It dropped "a block that nobody wrote is marked" for every layout. **Restored** for all runs without such zeroes |
| f8a1702, 61f281d: backups | **Only in part.** See below | It is as narrow as the limit is |
| e9e6625 | Yes | It also stopped auditing a disk after *any* undone adoption, which its message does not say. **Now** only beside a replaced disk |
| 0b0bad4 | Yes. An old disk now falls silent before the verdict, and the oracle knew of that only from the verdict | Yes. The notice counts only on a disk that really was replaced |
| bb19994, b33ef60, 5072f17 | Not corrections: more kinds of schedule, tracing, a renamed setting | Yes |

The oracle also allowed 128 generations where the documents promise 32. It now allows 32.

**The limit behind 61f281d.** Without that excuse, 1 seed in 150,000 fails (67808, at 2a60751). B writes
alone and is backed up after both have adopted. B's disk dies before the block has crossed. A goes back
to its image and fills a new disk. The backup is then restored, judged merely old, and overwritten
without a copy. The write was already lost with its only disk, as promise 2 allows, so the pair loses
nothing that it had. But the documents said that such a backup diverges. They now state the limit. Keeping
a copy of every old disk that is overwritten would close it, at the price of a `release` after each restore.

**How the tightened oracle was checked.** Seeds 0 to 599,999 pass at f9ab716 (without the check restored from
a98b030). Of seeds 600,000 to 999,999 at 5c965be, one fails; see below. My first rule for zeros was wrong.
Seed 119584 showed a trim of a blank block, then a write over it on the fork, which loses nothing.

**Seed 921803 fails at 5c965be** (since excused; see the last section), with the oracle tightened or not. It extends the limit behind ce5f23e.
B is restored from a backup that lacks only writes which A never heard confirmed. They meet, and A is to send
those blocks as merely in flight. The link is lost first, and B writes, so it forks to an image that it takes
to lack nothing acknowledged. The next verdict is automatic, and A's acknowledged writes go without a copy. The
documents excuse this only if B writes *before* they meet. I changed neither the oracle nor the documents for it.

## Left as it is

- The drill does not check the size of a resync after a hung or failing disk, because its record does not
  tell those from a full one. The simulator does check it.
- In the drill, a node that was stopped, or whose disk was faulty, is excused for the rest of that round.
- The oracle's "this disk has erred" and "has been full" last for a whole run, and excuse unreadable blocks.
- If a node forks in the very poll in which it adopts, the oracle asks nothing of the copy that this makes.

## Changes of my own, for the next reader

All are in `crates/sim/tests/incidents/costs.rs`. Two tests failed as first written, before they were
committed, because I had misjudged the simulated link: it adds jitter, and lets a lane overtake only half
the time. One now blocks the link after a single crossing instead of timing it. The other needs one quick
fetch in eight seeds, and fails if fetches use the bulk lane. A third failed once the pacer began each
resync as if there were clients (5072f17). It now waits 200 ms first, and asserts the same.

## The next reader's verdicts

I wrote none of the project. Bugs were planted in a scratch copy of 7747470, unless another commit is named.

| Commit | Was the test wrong? | As strict? |
|---|---|---|
| 6b42faf, seed 921803 | **Only in part.** It excuses a chosen limit of the system, not an impossibility; see below | No. A narrower excuse is enough |
| 5897d7e | Not a correction | Stricter in every hunk: each adds an assertion, lowers a bound or adds a condition to an excuse. `went_back_to_zeros` is kept by block, so one blank cell still excuses a trim of its neighbours |
| 31a8f2f, one round trip | Yes, by its author's account; the first version was never committed | Yes. With one direction blocked after a single crossing, a second round trip cannot finish. Read, not tried with a planted bug |
| 31a8f2f, the fetch | Likewise | **Not at 7747470.** With fetches on the bulk lane it passes (171 ms against its limit of 200), because a resync now starts with a narrow window, and 50 ms queue too little. With a wait of 200 ms it tells them apart: 41 ms against 621 |
| 6569264, the wait of 200 ms | Yes. It measured "idle" within the 100 ms in which a new resync yields on purpose | Yes. The assertion is the same, and it fails both for a pacer that never yields and for one that always does |
| c14fd44, the storm's report | Not a fault check: a target with no figure is now "open" rather than "missed" | Yes. An open target is not counted as met |
| b115210, fb8f12e, b0a6d56 | Not corrections: a function moved to `crates/rig`, other addresses for the link, a new incident | Yes |

Nothing else in the oracle, the drill, the storm or the end-to-end tests changed between 0b0bad4 and 05deb16.

**6b42faf.** Seed 921803 fails at 5897d7e, which is 5c965be with the tighter oracle, and passes with this change
applied. Its message says that the nodes cannot tell the history from a crash with writes in flight, and that the
oracle forbids a divergence there.

- *The first half is true of what the nodes remember.* The backup is what a power loss at that moment would have
  left, and A never heard the writes confirmed. In this seed, though, A had met the real B just before the restore,
  and had been told of its longer log. A keeps nothing from a meeting that ends before the adoption.
- *The second half is false.* The oracle allows a divergence after any fork (`own_past` in `judged`). With one line
  changed so that every fork diverges, the oracle **without** the excuse passes that seed and seeds 0 to 19,999
  (at 5897d7e), and all 90 incidents pass.
- So the system could keep these writes. The price is that a pair with one writer would need an operator after a
  crash and a second cut, which the third promise rules out. That is a good reason for the excuse, and
  `docs/guarantees.md` states the limit. But no test of the simulator holds that side of the bargain.
- *It is wider than its reason.* `went_back` is true of every restored disk, so no fork is needed, and the backup's own
  doubt excuses losses too. Excusing only what the **other** node doubted at an adoption which the restored node
  then **forked** from passes that seed at 5897d7e, and seeds 0 to 999,999 at 7747470.

8745b77 applies that narrower excuse and the longer wait in the fetch test, exactly as tried here. Both only tighten.

## After the pacer began to time the link

Three tests failed, none through a wrong answer. Seeds, limits and assertions are unchanged.

- `no_write_is_acknowledged_while_either_disk_has_yet_to_take_it` saw a reply while the disk was "hung". `hang()` returned
  once SIGSTOP was sent, but the signal goes to one thread, and the others serve on until that one gets a core. On busy cores, a
  probe's second thread answered 20 requests after the signal in 137 tries of 400. `hang()` now waits until all have stopped.
- `crash_with_a_write_in_flight` promised a write "that only B's disk has", and left that to the dice. The echoes moved the dice,
  the write survived, and there was nothing to resync. It now always loses the write.
- `a_block_of_a_copy_that_its_holder_once_failed_to_read` fails whichever read finishes first, and two were under way, so the other
  block failed. The resync is now limited to one at a time.

A fourth injects no fault. `a_resync_keeps_less_under_way_while_clients_write` relied on an idle resync opening with its whole window,
which 300 at once must not. With the simulator's batches of two blocks nothing else differed, so it now uses the daemon's 64.

## A third reader: from 2efdd8b to 01360b6

I wrote none of these changes. **Each had a real reason. Four left gaps, now closed, and closing them exposed no bug in
the system.** Bugs were planted in a scratch copy. Counts are failed seeds of 3,000 usual schedules unless they say otherwise.

| Change | Was the test wrong? | As strict? |
|---|---|---|
| b146c04, doubt copies | No: the system was fixed, and two excuses shrank | Stricter, but it asked only that a doubt copy be *made*. One that was dropped at once, or unreadable, failed no seed. **Now** the newest eight must last, and every run reads them: 155 and 134 fail. The leak check also let two blocks share a slot, and no longer does |
| 708751f, the revert incident | Yes, its starting state was removed on purpose | Yes. It alone catches `image-forgets-own-writes` |
| c53ff71, zeros | Yes (seed 189763 with `--restores`) | No. It also excused every write that a loser's volume had ever descended from. **Now** only zeros |
| 0f90f45, a confirmation from a replaced disk | Yes (seed 36791 with `--restores`) | Yes for a sound node. **Now** only in the session in which the disk was replaced |
| 44baefc, an emptied disk | By reading, yes; 300,000 seeds with `--restores` did not need it | Yes. **Added:** a disk that was not replaced and holds acknowledged writes never counts as emptied |
| 8a96fc1, merging by itself | No: the promise changed, and `guarantees.md` says so | Yes. It demands the opposite, and a node that goes back fails 398. Such a node now gives EIO where it gave an old image |
| 01360b6, an overtaken freeze | Yes. In seed 5334253 the adoption comes between the command and its answer | It excuses only EIO, on blocks that were missing then. A freeze of the incomplete volume fails 1 of 15,000 with it or without |
| 4f80e4a, a count in `diff.rs` | Yes. On a plain file, `sfdisk` also writes blocks 2560 and 5120, both in `north` | Yes, it is exact |
| 73ad627, kills in decisions | Yes, by its author's account; the first version was never committed | No. It read the whole record only at the end, when later rounds had written over much of it. **Now** after every restart, and each resolve's volume and copy too |
| 73ad627, `COPY_UNREADABLE` | Yes | Yes. **Added:** the unreadable blocks number exactly those that had not arrived |
| 3755abf, `hang()` | Yes; see below | Stricter |
| 9f5adcf, a write in flight | Yes. Over 100 seeds, two incidents lacked their premise 10 and 16 times with the old set-up function, and the oracle never objected. Now never | Yes. **Added:** 16 crashes make 16 doubt copies, where more than 8 would do |
| 9f5adcf, one read at a time | Yes: 42 of 100 seeds failed before, and 1 now, in which a write takes the fault | Yes. It fails if the block is not asked for again |
| c1e9da5, the pacing incident | The behaviour changed on purpose | No. It now sees only the batches' size, and every incident passed with the pacer never steering. **Added:** `an_idle_resync_soon_opens_its_whole_window` |
| 3ca8107, the storm's memory | Yes | Yes. It skips a process only while that is still the storm's own program, or is gone |
| 8a44896, `machine_budget = 'off'` in the incidents | Not a correction | No assertion changed, but the pairs that `depot()` builds no longer run with the default budget |
| 386959c, the audit outbox | Not a correction | Yes, though every seed now gives another schedule |

d39169b is older, and is in the first table. The forty flaps on ext4 (`two_offices.rs`) have not changed since 8b617da. They fail on any
error, and compare the set of sales exactly. I only read them.

**`hang()`.** On two cores shared with four busy loops, the test failed 5 of 40 runs with the old `hang()` and none of 40 with the new,
alongside each other and with the same daemon. The new one only stops the disk more surely, so a daemon that replied early would still
fail. One that does not wait for its own disk, or for its peer's, failed both of two runs each; the first also fails 956 seeds.
`Node::pause` has the same race. It can only fail a sound daemon, and is unchanged.

**Changes of my own, for the next reader.** `run --restores` adds many rollbacks to each schedule, and leaves the usual seeds as they were.
It catches a missing doubt copy in 14 of 3,000 seeds, where the usual ones catch none. Only an incident catches a missing write-off.

- *One excuse is new.* Seed 132946 with `--restores` failed a rule that is older than these changes: a fork must keep a copy of the
  acknowledged writes that it had received. A rollback that passes for a crash takes them to be in flight, and `guarantees.md` leaves them to the
  peer. The rule now passes over exactly the writes that the peer has, and owes a doubt copy of. `and_one_that_forks_when_only_some`
  fails without the excuse, and fails with it if the peer keeps no copy. A fork that never keeps a copy fails 31 of 5,000 either way.
- My check on emptied disks first counted writes that had gone with an earlier disk (seed 132722). It now looks at the volume itself.
- My first pacing incident timed a link of 10 ms, on which an idle resync kept 3 to 16 batches under way depending on the seed.
  I think that the pacer takes the simulated jitter for a queue. The incident now uses the usual link.

With all this, seeds 0 to 149,999 pass, and 0 to 199,999 with `--restores`.

## A second reading of the fork's excuse (`is_owed`)

By a reader who wrote neither the rule nor the excuse. **The rule was wrong, and the excuse hides no lost write.**

The old rule wanted a copy on the node that forks. After a rollback that passes for a crash, that node has been told that
the blocks were only in flight, and every fork after an ordinary crash looks the same to it. `guarantees.md` says that such a fork
makes no copy, and that the peer keeps the writes in a doubt copy.

The excuse moves that duty, and does not lift it. It applies only to a fork without an operator, and only to a write that the peer's
volume holds. The peer's next adoption is then checked as ever: it must keep that write in its volume or in a copy.

| Tried | Result |
|---|---|
| Failing whenever the excuse changes the outcome, `--restores`, seeds 100,000 to 199,999 | It is used in 2: 132946 and 186381 |
| The same, in `and_one_that_forks_when_only_some`, over 300 seeds | Used in all 300 |
| A peer that makes no doubt copy after a fork, in that incident without its own assertions | The oracle alone fails all 300 |
| That peer in 186381 | Fails: "B keeps no doubt copy" |
| That peer in 132946 | Passes, rightly: the peer wrote too, so the verdict is a divergence |

The writes are still lost if the peer's disk goes too before that adoption, as `guarantees.md` says of two replaced disks.

## The machine's budget in the simulator, and one more excuse

Every fifth seed now takes the resync and scrub budgets away and gives them back. The other seeds are unchanged. A target that
drops a confirmation instead of holding it back fails 3 of 10,000 seeds; before, that line never ran.

- *For the next reader: `may_yet_lose` is a new excuse.* Seed 14695 then failed, 1 of 100,000, with "B fails request: Replaced". An
  operator on A ordered a merge that A wins. A was stopped after its `Final`, and answered `Interrupted`. B had not heard, adopted, and sent
  its clients away as ordered. The oracle had forgotten A's order, and took the adoption for an opposite one that B had been given.
  The node was right. The oracle now lets a node fail its requests at an adoption if, since its last verdict, such an order against
  it was interrupted on its peer. A winner that also sends its clients away fails 486 of 20,000 seeds without the excuse, 14695
  included, and 485 with it.
- The first form of `a_machine_without_budget_holds_up_the_resync_but_no_client` failed: I had guessed that a target without budget is sent
  next to nothing. It holds back only confirmations, and the sender hears of that only with a confirmation, so it opens its whole
  window of 16 batches, which was the whole volume. The test now has 32 batches, and allows exactly that one window.

## A second reading of e3de086, 5517661, 1144eee and 3f55fe5

By a reader who wrote none of them. **Each had a real reason, and none can hide a lost write or a wrong read.** Two were
looser than they had to be.

| Change | Was the test wrong? | As strict? |
|---|---|---|
| e3de086, `may_yet_lose` | Yes. Seed 14695 fails without it, on a node that does as it was told | It excuses only the error `Replaced`, on requests that are open at an adoption. What was acknowledged, and what a read may return, do not depend on it. But it lasted until the next verdict, and covered automatic adoptions. **Now** (4cb0ab2) it covers one adoption, of a divergence. A winner that sends its clients away fails 232 of 10,000 seeds without it, and 231 in either form |
| 5517661, the incident without budget | Yes, by its author's account; the first form was never committed. A sender hears of a held confirmation only with the next one | Yes. The bounds have no slack: exactly 32 and 16 blocks are left. If the sender, or the target, ignores the budget, none is left and it fails |
| 1144eee, the watchdog | Its way of sticking the loop was a bug, which was fixed | Stricter: a daemon that has died no longer passes for a stuck one. It fails if another thread feeds the watchdog |
| 3f55fe5, `pause` waits | Not a correction | Stricter for most callers. But a process that had ended counted as paused, which `hang()` used to notice, and five callers dropped the result. **Now** (158169a) it does not, and only the drill, which may pause a node on a hung disk, ignores it |

**A change of my own, for the next reader** (2e221fb). `kills_in_the_middle_of_decisions_under_load` failed once, on a busy machine.
The kills left a `release` on B alone, unanswered, so the copy came back at the next meeting, and B logged it again. The log and
the store held the same three copies. But the test wanted them in the order of their *last* entries, and the store lists
by age. It now wants the order of their first entries, and is as exact as before.
The author of the drill's new checks read it, and agrees.

**Two of those new checks**, which failed at the drill's seed 1401 and were replaced. I only read them.

- `power_release` now looks at each node before they meet. A release that was answered must have taken effect on both, and then the
  copy must stay gone. Only a release on one node may be taken back, and that node's log must say so. Nothing is excused that destroys data.
- `meet_again` accepts a refusal only from an incomplete node, `revert` must then succeed, and every sale must still be found.
  Here the guarantee was corrected to match the system, which needs one more step from the operator than it had said.
- The same commit adds an idle moment to the backups and moves their dice, so seed 1401 is no longer the run that failed.

## Seed 110273572: which orders excuse `Replaced`

By someone who wrote neither the rule nor the code under it. **The oracle was wrong, and the system is unchanged.**

A was ordered to merge in its own favour (command 1321), and lost power after its `Final`, without answering. B adopted
that order, and failed a write that it had not applied. No acknowledged write is touched, and the next meeting undoes the
adoption. B cannot know that A is gone, and must send its clients away before its volume changes under them.

The oracle forgot a node's open orders when it stopped, and `may_yet_lose` heard of one only from the answer `Interrupted`.
That seldom showed, because an adoption for which it knew *no* order excused every `Replaced`. Here B held an opposite
order, which never reached A, and the oracle took the adoption for that one.

The order was not `--disconnect-clients`, as `promise-check.md` first said, but the default, which refuses while the loser has
clients. B counted none: the simulator's requests do not depend on that count. The loser sends clients away under that order too, for
one may attach after the last count. That is right, but `guarantees.md` did not say so, and now does.

**The new rule.** `Replaced` is excused, `revert` apart, only at the adoption of a divergence, and only by an order that this node
loses and that does not keep its clients. The order must be open, or have been cut short on the peer since this node's last verdict.

- Wider in one way: an order is also cut short when its node stops.
- Narrower in two: `--keep-clients` no longer excuses anything, and nor does an adoption that nobody ordered.

| Failed seeds of 0 to 9,999, at b82a654 | Old rule | New rule |
|---|---|---|
| `winner-sends-clients-away` planted | 231 | 232 |
| `kept-clients-sent-away` planted | **0** | 111 |

With no bug, the new rule passes seeds 0 to 19,999, the 280,000 from 110,000,000 in which this one failed, and 0 to 29,999 with
`--restores`. The seed is now in `tests/random.rs`. Since any change to the schedules gives it another run, the incident
`a_loser_may_send_its_clients_away` plays the same story, and fails under the old rule with the same words. Its first form
passed under both: its writes overlapped, so the copy showed the oracle that B's own order was not the one obeyed.

**Second reader**, who wrote none of it: **agreed.** Had A kept its power, B would have failed the same write at the same moment, so the
fault cost nothing, and the new sentence in the guarantees describes the order and excuses no fault. With the old rule put back, the
incident fails and `kept-clients-sent-away` passes 6,000 seeds; the new rule catches it at seed 121.

I planted eight more, at c1b9ce7. Both rules catch seven, each at the same seed, 210 at the latest: clients sent away by a resync's target, by an
automatic merge, by a winner that was given the order, at the proposal, at an undo, at a fork, and by a refused `revert`.
**Both missed the eighth**, which also fails reads of copies and exports, whose clients stay connected. Now nothing excuses that, and
`copy-readers-sent-away` fails at seed 23. That change only removes an excuse.

## Seed 118890: what a merge may leave in a block that one node lacks

By someone who wrote neither the rule nor the code under it. **Both were wrong**; the system's half is in [bugs-found.md](../bugs-found.md).
The seed failed on a variant of b82a654 that was never committed, so `a_forced_merge_takes_those_blocks` plays its story. At c1b9ce7 that fails too.
On the variant, the seed passes with both changes.

B was missing a block that only A could supply. A forked, which moved that block into a copy, and then wrote it anew. The order was to merge
in B's favour, *with force*. The oracle demanded B's version, which neither volume had. The system kept A's acknowledged write, which
is what `--force` is documented to do. The oracle heeded force only in a replacement. Yet where A had *not* written anew, it let any merge put A's old data in place of B's acknowledged write.

**The new rule.** A block that one side lacks may come from the other, as before. Without force, that may neither be a newer block nor, in a merge, undo the first side's write.

- Wider in one way: a forced merge, in a block that both sides wrote and one lacks.
- Narrower in one: a merge without force, in a block that one side wrote and lacks.

| Failed seeds of 0 to 19,999, planted in forced merges only | Old rule | New rule |
|---|---|---|
| Overlaps go to the loser | 1,050 | 1,050 |
| The loser's other writes are dropped | 725 | 725 |
| No copy is made | 1,341 | 1,341 |
| Blocks that were missing before are forgotten | 137 | 137 |

The narrowing shows in the incident, with A's write moved to another block: on the system before its fix, the old rule passes and the new one fails.
Random schedules do not show it: `merge-needs-no-force` passes 150,000 seeds under both rules, and only the named test catches it.
With no bug, the new rule passes seeds 0 to 299,999, 0 to 49,999 with `--restores`, and the search with one fault.

**Second reader**, who wrote none of it: **agreed**, to this and to the narrower rule for `Replaced` above.

The old rule was wrong. With no bug planted, it fails 16 of seeds 0 to 1,499 with `--debts` ([two-way-debts.md](../two-way-debts.md)), against 2 for the new one.
I read two that only it fails. Both end in a forced merge, and in one the old rule allows *no* value at all in a cell, which no system could satisfy.

| Failed seeds of 0 to 399 with `--debts` | Old rule | New rule |
|---|---|---|
| No bug | 2 | 0 |
| `merge-needs-no-force` | 4 | 10 |
| Only the winner's missing blocks need force | 3 | 4 |
| Only the loser's do | 3 | 7 |
| A forced merge keeps stale data in a missing block that the peer went back on | 66 | 66 |
| The same, in one that the peer wrote | 51 | 51 |
| It does not send a node what that node went back on | 200 | 200 |
| It copies no overlap that the winner is missing | 4 | 3 |

The old rule's figures include up to two false alarms; in the last row, seed 205 is the one that only it fails.

The change for `Replaced` only removes an excuse. Failing the reads of copies alone is caught in 16 of 4,000 seeds, and of exports alone
in 3 of 40,000, first at 11367. The old rule catches neither in 4,000.

## 7d2e5ed: a full disk that refuses reserved space

By someone who wrote none of it. No incident, limit or rule of the oracle or the drill was changed; tests were only added.
But the simulator's workload was changed, though no run of it had failed. **It is harsher in one way, and was weaker in another.**

In every fourth seed the new refusals *take the place of* a plain full disk. A blocked node does nothing, so it seldom gets as far as
giving up an image. The oracle's excuses for a full disk also begin at the first refusal, and so apply in more of those runs.

| Times reached in seeds 0 to 29,999 | Without the new refusals | With them |
|---|---|---|
| `DiskFull` | 704 | 575 |
| `SurroundingsGivenUp` | 301 | 251 |
| `WholeImageGivenUp` | 102 | 84 |
| `DiskBlocked` | 2 | 2,113 |

**Tightened:** `tests/random.rs` runs 4,000 seeds where it ran 3,000, so as many as before have the old workload. A long run needs
a third more seeds to say as much about a plain full disk, so `make sim` now runs 1,333,334, and 333,333 with `--restores`. Neither seed that once failed is among the fourth.

Still loose: once a disk has refused anything, the oracle lets any request there fail with ENOSPC. That rule is old, but reads now use it too.

**One test from that review was replaced after it failed; its second reading is below.** `a_snapshot_whose_sync_finds_no_room` allowed 3 to 15
refused syncs, for a store that paused after the first refused snapshot. The store now tries once more at once, on purpose
([full-disk.md](../full-disk.md)), which makes 16. The test now demands exactly that. With no pause there are 332.

## e528036, ffa8c54 and c96501e: a second reading

By someone who wrote none of them. **All three replacements stand.**

**e528036, page 0 of the drill's disk. The test was wrong, and is no gentler on twinvol's files.** With the change undone, the new test
fails with ext4's "invalid superblock checksum", and no twinvol runs in it. The drill formats the whole device with 4 KiB blocks, so page 0
is ext4's block 0, which no file can own. Every other page tears with the same odds, and page 0 can still be lost. That seed 1461 had
this cause remains an inference. Not covered, before or now: a start after `e2fsck` has mended a disk.

**ffa8c54, exactly 16 refusals. The old bound described the old store, which was changed because another fault test failed.** That test
was left alone. The new bound allows one refusal more, the intended one, and nothing else:

| Planted | Refusals | 3 to 15 | Exactly 16 |
|---|---|---|---|
| No pause after a snapshot | 332 | caught | caught |
| Half the pause | 19 | caught | caught |
| A pause without end | 14 | missed | caught |
| The journal is tried half as often | 10 | missed | caught |
| No second try at once | 15 | missed | caught |

Both bounds missed a bug in the store's change, since this test refuses the journal too. It is fixed, with a test of its own: see [full-disk.md](../full-disk.md).

**c96501e, the restart's test. The test was wrong:** its device showed a write that it had refused. It empties only the cache of the
device's file, and not that of the store's file, which is the daemon's job. Without the `fadvise` it fails 5 runs of 5, by reading the
lost page, and with it passes 5 of 5. So does the test of two syncs, without and with the second descriptor.

By reading, the daemon's change is sound. The second descriptor is opened once, with the others, and is only ever synced, so it needs no
direct I/O and adds no system call to a sync. The store cannot run a third sync: one belongs to the commits and one to an update, and
a held one is issued again only when none runs. After a refusal the other descriptor reports the same error, which costs one more try of 250 ms.

## Seed 210132211 with `--restores`: a block that a rolled-back node was still owed

**The oracle was wrong, and its rule is replaced.** The seed fails in the same way at c1b9ce7, so
7d2e5ed, 10ef9fa and 13e26db did not cause it.

A is backed up during a resync, while it is still owed w12 in block 17. B acknowledges w15 in block 13 and w16 in block 17, and
loses power before it has logged A's confirmation. A is rolled back in place and writes alone. That is the one backup which cannot be
recognised, so A is the source. w15 leaves the volume for a doubt copy. A still lacks block 17, and gets it from B: w16.

The oracle demanded w12. But w12 was by then on no disk, and no client had read it since w16, which is the block's last acknowledged
write. Nor can the pair refuse: a crash with w15 and w16 in flight leaves the same bytes, and promise 3 then allows no divergence.
guarantees.md said that such writes leave the volume, without this exception. It now has it.

- **Old rule:** a block that the source is missing may come from the other node only if that node has no later acknowledged write there.
- **New rule:** the same, except where all those later writes are ones that seem to be in flight, by the test that already decides
  what a doubt copy must hold. There the block *must* be the other node's, and the version that was owed is no longer accepted.

`a_last_sale_stays_in_the_volume_if_the_rollback_was_still_owed_its_block` tells the story by hand, and fails under the old rule.

| Planted in a scratch copy | Failures in seeds 0 to 9,999 with `--restores`: old rule | New rule | The incident, new rule |
|---|---|---|---|
| Nothing | 0 | 0 | passes |
| The source sends its stale version of a block that it lacks and its peer doubts | 13 | 13 | fails |
| Each node keeps its own version of that block | 16 | 16 | fails |
| Blocks in doubt stay in the volume even where the source has them | 28 | 28 | fails |
| No doubt copy | 30 | 30 | fails |
| Nothing needs force, or stops an automatic merge | 195 | 195 | passes |

**Widened once.** Of seeds 220,000,000 to 220,999,999 with `--restores`, one failed under the new rule, as
it does at f7feddf: 220434379. The rolled-back B was still owed block 1. A had acknowledged w4 there, which was under way at the backup, and
then applied w10, which it never answered. B got w10, as promise 2 allows. The oracle wanted w3 or w4, which were on no disk, because the new
rule left out writes that were under way at the backup. They now count, if they pass the same test of seeming to be in flight. The five planted
mistakes fail as many seeds as in the table, and the first three fail this seed too. It has no incident of its own.

## `--debts`: four rules of the oracle

**The oracle was wrong in these, and they are replaced.** The failures are in [two-way-debts.md](../two-way-debts.md).
Their largest class was the system's fault, and was fixed there. No schedule was changed.

| | Old rule | New rule |
|---|---|---|
| A block that a node is missing at a forced order | It may hold either side's version, and that node's writes stay at stake | It *must* hold the peer's. Those writes are no longer at stake there (`given_up`), unless the node goes back to them |
| A fork where the image is blank | It undoes all that the node had received | Unless a trim that the image lacks may have left the block blank already. What that trim replaced is not at stake (`still_trimmed`) |
| An adoption that is undone after its session began | The node's earlier fork is forgotten | It counts again |
| A mirrored write is acknowledged | Neither disk can undo that session's adoption | A backup that was restored meanwhile still can |

| Planted in a scratch copy | Failures in seeds 0 to 599 with `--debts`: old rules | New rules |
|---|---|---|
| Nothing | 0 | 0 |
| A forced merge makes no copy | 288 | 288 |
| Forgone blocks never overlap | 185 | 185 |
| A fork only doubts what it had received | 55 | 55 |
| A fork only doubts what it was missing* | 409 | 409 |
| A merge needs no force* | 17 | 17 |
| Every old disk diverges* | 2 | 2 |
| A fork forgets its own undone trims* | 0 | 0 |

\* Measured before the second narrowing below. With the system's fix taken out, both fail the same four of the first class's seeds: 1487, 13119, 19454
and 21246. The others have had other runs since 13a5e9b. Nothing was planted against the fourth rule.

**The rule for trims was twice too wide, and the planted mistakes showed it.** At first any block that might be blank before and after the fork counted,
which hid seeds 1038, 13119 and 21246. Then the very trim that made the node fork counted, which hid seed 135 in three rows.

## Seed 221078374 with `--restores`: an undone adoption, after one that had no session

**The oracle was wrong. No rule changed, only what it remembers.** The seed also fails at f7feddf.
Both nodes adopted B's lone w1, and were cut before a session. A then wrote w2 alone, both adopted again, and A began to mirror. B was
rolled back to just before that adoption, so A undid it, and the pair rightly repeated its verdict: A still fetches w1, and B w2.
The oracle had dropped the first adoption's outcome when A began to mirror, and so took w1 for a write that A knew nothing of. It now keeps it.
The five planted mistakes of the section on seed 210132211 fail as many seeds as there, and one that overwrites when both sides wrote fails 1,243.

## A second reading of the last three sections

**Second reader**, who wrote none of them: **agreed** to all, as of 9dda2cd.

- **A block still owed** (15c09a3, 7124215). In both seeds the old rule wanted a version that was on no disk. The new one names one source and
  refuses the other, and applies only where a doubt copy is already owed or the write was under way at the backup.
- **The four rules for `--debts`** (0988129). A draft of the rule for trims hid seeds 135 and 827 with the second mistake below, since the trim that
  caused the fork excused the peer's write. Its author had found that too, and the rule as committed catches both. `given_up` excuses more than it needs to on
  paper: all that the node knew in those blocks. Without it, and with only trims from before the cut, the second and third mistakes fail no more seeds.
- **An adoption with no session** (9dda2cd). Only one side had written since the last adoption, so the verdict was right. The outcome that
  is now kept is used only if the node's base goes back to it.

The mistakes were planted in a scratch copy, and judged by the oracle of ac287dc and by the new one. I compared the seeds, not just their number.
Rows marked * were repeated with 9dda2cd (the two with `--debts` on 600 seeds); the others ran just before it.

| Planted | Seeds | Failures, old | New |
|---|---|---|---|
| A fork forgets what it was missing | 1,000 with `--debts` | 908 | 908 |
| Only lone writes overlap in a merge* | | 319 | 319 |
| A block that both nodes went back on is no overlap | 4,000 | 52 | 52 |
| The loser's copy leaves out what the winner went back on | 1,000 | 481 | 481 |
| A merge's winner does not fetch what it went back on* | | 530 | 530 |
| A fork only doubts what it had received | | 89 | 89 |
| A merge needs no force; an incomplete winner needs none | | 23; 97 | 23; 97 |
| Unpaid debts are forgotten at a fork | | 1 | 1 |
| A source keeps its stale version of a block that its peer doubts* | 10,000 with `--restores` | 8 | 8 |
| A writer that restarted incomplete is the target* | | 42 | 42 |
| An undone adoption always clears what was forgone* | | 3 | 3 |
| No doubt copy if the peer is incomplete | | 0 | 0 |

The seeds are the same in every row but the third. There the old oracle alone fails 2224, as it does with nothing planted, and the new one alone
fails another. Only the new incident for seed 210132211 was seen to catch the last mistake. Two more were aimed at the fourth rule for `--debts`: a moved node, or one whose peer
has gone on, undoes an adoption that both made. Neither oracle failed a seed for them, so that rule is agreed by reading alone.

The test of rotating keys (fab2a6f) only gained an assertion.

## Seed 84723 with `--debts`: a trim that outlasts two rounds of reverts

**The oracle was wrong, and its rule is replaced.** No schedule was changed.

A's own client trims block 1 (w51), over A's acknowledged w45. The trim reaches only B, whose image is blank there, and is never answered.
B reverts, which leaves those zeros, and writes w53. A merge is to give A that write, and the oracle agrees. Before it arrives both revert,
to the very volumes that they had before that merge. A second merge again gives A w53, with no copy, and now the oracle wanted w45.
The order w45, w51, w53 explains all that clients saw, and promise 2 lets w51 take effect. Only the trim that A's client asked for removed w45.
What remains odd is that A serves w45 again between its `revert` and the merge. guarantees.md already said so, for one round.
The system could avoid it by counting a trim of a blank, missing block as replacing that block. That was not tried.

**Old rule:** `still_trimmed` ends when the node next mirrors. **New rule:** it still does, but an image keeps the one that it was taken with,
and a node that goes back to the image has it again. It covers the same blocks and the same writes as before, so never a later write.
The incident `a_trim_that_outlasts_two_rounds` holds both halves of that.

Mistakes were planted in a scratch copy, and run on the 421 of seeds 0 to 3,999 in which, with nothing planted, a fork reaches the new rule.

| Planted | Failures, old | New |
|---|---|---|
| Nothing | 0 | 0 |
| A fork forgets the image's own blocks | 1 | 1 |
| Only lone writes overlap in a merge | 221 | 221 |
| A merge makes no copy | 315 | 315 |
| A merge gives an overlap to the loser | 305 | 305 |
| A fork only doubts what it had received | 86 | 86 |
| A fork only doubts what it was missing | 358 | 358 |
| A merge needs no force | 20 | 20 |

The seeds are the same in every row. Seed 84723 ran too: the old rule raises the same false alarm in the first, second and last rows, where it is
not counted. Elsewhere the two rules agree on it, and it is counted if it fails.

**Second reader**, who wrote none of it: **agreed** (8b1f91a). The second merge starts from the same two volumes as the first, so the oracle could not
accept one and refuse the other. Each new image replaces what the last one kept. Four mistakes from the second reading above (its second, third, fifth and sixth)
fail the same seeds under both rules: 622, 52, 1,023 and 164, of 2,000 with `--debts` (the third of 4,000). With unpaid debts forgotten, 1487, 13119, 19454 and 21246
still fail. With nothing planted, 10,000 seeds with `--debts` and 50,000 with `--restores`, from 230,000,000, pass at eb65297.

## Seed 300646388: a disk made old by flipped bits

Bits flipped in B's last commit and in every version of one block, so that recovery took an earlier commit for torn. A rightly found B's disk old.
B adopted, lost the link, and did not serve its last whole image. That is right too: a node with an old disk catches up before it answers.
The oracle demanded the image, because it knew of no way for a disk to be old but a restore.

**Old rule:** an unused target serves its image, unless some disk was replaced. **New rule:** nor need it after a verdict of `OldDisk`, if its own records were damaged.

**Second reader: the test was wrong, but its replacement was not strict enough, and is now.** B lacked writes that it had confirmed, so serving its image
would have been the wrong answer. The replacement allowed either, though: with a node planted to serve an old disk's image, the seed still passed.
Now such a disk *must not* serve it, nor go back to it by itself, and the planted node fails the seed. With nothing planted, seeds 0 to 29,999 pass,
but none of them reaches this case: only seed 300646388 holds it, and it has no incident yet.
The seed also shows a limit that `guarantees.md` did not state, since the damaged commit was over 3 s old. It does now.
The first author, who did not write that tightening, has read it and agrees: it only adds a demand.

## e59014b: a fleet test rotates a key with `--force`

`the_endangered_come_first_and_each_bad_node_fails_alone` changes a stopped node's key before its peer trusts it, which `--finish` now refuses.
It passes `--force`, and so reaches the same state as before. **Second reader:** agreed. Its assertions, timing and workload are unchanged.

## After the check at d760932: two excuses fewer, one rule, three incidents

The system was fixed for seed 400287915, and for the trim that outlasted a `revert` ([bugs-found.md](../bugs-found.md)).
The oracle's excuses for both (`made_old`, `still_trimmed`) are deleted. No schedule changed. But a store now does four more
operations in each lull, so most seeds take another course than before.

- **Seeds 410175955 and 510972630 with `--restores`: the oracle was wrong.** In the first, B, rolled back in place, was receiving blocks that seemed to be in flight. The resync was cut, the two
  judged again, and B then forked. It rightly left those blocks to A, which owes a doubt copy of them. The oracle allows that for blocks that A doubts, or that B
  was given in doubt and still doubts. But it knew each node's doubt only from its last verdict, when A had passed it on and B had not yet taken it up.
  **New rule:** it also looks at B's doubt at the fork.
- **`a_trim_that_outlasts_two_rounds`** demanded the old behaviour. Two incidents replace it, and both fail without the fix.
- **`a_restarted_writer_can_read_everything`** needs a kill that none of three writes survives, and left that to the seed. It now asks for such a kill.
- **`a_last_sale_stays_in_the_volume`** needs the peer to save two writes before it hears either confirmed, and left that to the seed too. In the new course the peer
  did hear, recognised the backup, and rightly diverged. The other disk now waits 20 ms. In both, seed and assertions are unchanged.

**Second reader:**
- **The rule: agreed.** With that change alone on 97396ec, both seeds pass to their end. Six mistakes were then planted there, each for 30,000 seeds with `--restores`. The very same seeds
  fail under both rules: no doubt copy after such a fork (12), no copy of the acknowledged writes that a fork drops (33), those writes as mere doubt (159), no doubt of what
  had arrived (1), and a target that does not know it is behind lone writes (238) or an old disk (213). `a_rolled_back_node_that_meets_its_peer_once_more_before_it_writes_loses_no_sale` now tells the story, and fails under the old rule.
- **The excuses: agreed,** but `made_old` was also a check, that such a disk never serves its image. The oracle now demands more: no disk is found old unless one was put in.
- **The trim's incidents: agreed.** Both fail without the fix, and they demand the sale where the old one allowed its loss. The fix itself was incomplete and slow, and is replaced ([bugs-found.md](../bugs-found.md)).
- **The other two: agreed.** As they were, one fails in its set-up (2 blocks missing, not 3) and the other stops at a divergence, with nothing lost. Both now reach their story by design.
- **Vouching:** no fault found, by reading. The rewrite takes the journal's own steps, one copy at a time, and waits out a full disk as they do. A stop waits for it, up to the stop's usual limit.
  A copy of the file reads the superblocks before the ring, so they never vouch for more than it gets. Offline readers hold the lock. The guarantee was true but could be misread, and is reworded.

The first author has read the second reader's fix and new rule (39f334a), and agrees: the rule only adds a demand.

## Seed 550807889 with `--restores`: a fork that never reached the disk

**The oracle was wrong. No rule changed, only what it remembers.** One of 3,000,000 seeds at 647f07c. B's disk hung, and completed nothing more.
B adopted, was told to `revert`, and was killed before it could answer. It came back with neither, and so without the revert's copy, as it should.
The oracle knew a lost fork only by blocks that are missing again, and with the adoption lost too there were none. It now also takes a fork
for lost if the adoption before it is gone, unless the node had said that it undid one.

**Second reader:** agreed that the oracle was wrong: in the trace B's disk completes nothing after the adoption, and neither the `revert` nor any write in its copy was answered.
But both oracles, old and new, let a node lose a fork that it *had* answered for, and the new one had a second way to excuse that. Now a fork must outlast every restart
once the node has answered the `revert` or acknowledged a write. Failing seeds of the first 20,000 with `--restores`, with a mistake planted in a scratch copy:

| Mistake | Old oracle | 9730fa7 | Now |
|---|---|---|---|
| `revert` is answered before it is durable (*) | 0 | 0 | 4 |
| A start drops the last copy after a fork | 25 | 25 | 25 |
| A start undoes a sealed adoption after a fork | 1 | 5 | 25 |
| The same, and drops the last copy | 3 | 5 | 25 |

Every seed that the old oracle fails, the other two fail too. (*) With `Replaced` always excused. Otherwise all three catch it by the way, in 60 of 10,000. It is now the planted bug `revert-answered-early`.
With nothing planted, none fails of 240,000 seeds with `--restores`, 60,000 plain, 8,000 with `--debts`, and the search with one fault.
`a_revert_on_a_hung_disk_is_lost_with_the_adoption_before_it` tells the story, and fails under the old oracle as the seed does.
647f07c, on the order of the superblocks at a start: no fault found, by reading.

The first author has read that tightening, and agrees: it only adds a demand. Seed 571008062, one of 3,000,000 plain ones at 647f07c, was the same story with a power loss.

## Seeds 600841305, and 620022636 with `--debts`: two things that the oracle remembered wrongly

Both failed in the promise check at 691386b. **The oracle was wrong.** No schedule changed, and each seed takes the same course as before.

- **600841305.** B was restored at 1 s, and the pair was never level again. Thirteen seconds and many sessions later, the oracle wanted a doubt copy of
  writes that began long after the restore, and that an operator's merge had already put in a copy. **New rule:** only a write that began before
  the restore can seem to have been in flight. A later one is at stake like any other, so this also excuses less.
- **620022636.** B trimmed a blank block while connected. A went back to an image from before that, just as blank, and wrote the block. A merge kept that write, and
  the oracle agreed, since zeros take nothing from zeros. Both then reverted to those very volumes, and for a second merge the oracle wanted B's zeros.
  It had forgotten which zeros A had gone back to. **New rule:** an image keeps that, and a node that goes back to the image has it again.

**Second reader:** the oracle was wrong both times, and I found nothing that the new rules let through.
In 600841305, A's block held B's own w148, or an unacknowledged write, and B had written over both since. What seemed in flight was nine writes
that were already set aside, and the oracle's stand-in for a decision. In 620022636, the trim changed nothing, and A's write began after it and covered the block.
The second rule does excuse more, but only for an image taken between a node's going back and its next session, and only what was excused when that was taken.

Under the old rules and the new, each planted mistake failed on exactly the same seeds:

| Schedules | Failures |
|---|---|
| 10,000 with `--restores` | `no-copy` 871, `dropped-doubt-copy` 338, `no-fork-flag` 45, `no-doubt-copy` 29, a lone trim that leaves no mark after a fork 11 |
| 600 with `--debts` | `no-copy` 535, that trim 265, `merge-needs-no-force` 14 |

Nine others about forks and merges failed on no seed under either, so they show nothing. I ran the incidents with four of them (`trim-outlasts-a-revert`,
`unpaid-debts-forgotten`, `revert-without-a-copy`, `revert-overwrites-the-peer`), and the same ones failed under both. With nothing planted, neither fails those 10,000.

10cc781: no fault found, by reading. The volume's map still follows every set, so a snapshot cannot end early, and loading does not depend on the order.
Against a real pair, none of 6,100 stalled `fleet status` commands aborted; but the old program (a debug build) did so only once in 3,440 there. With a preloaded destructor
that sleeps for 0.3 s, it aborted in 43 of 1,432, and the new one (a release build) in none of 1,452. Two of the 6,100 reported that a node had closed the connection,
presumably at its limit of connections, since about 170 commands were stalled at once. A first run, in the background, lost 168 commands to SIGHUP, presumably as its shell ended.

## Seed 800390146: an old disk that goes back to being one

It failed in the promise check at 58ba66c. **The oracle was wrong. No rule changed, only what it remembers,** and the seed takes the same course.
A was restored, found to be old, and adopted. Both lost power as their session began, and B was then restored from a backup in which it lacked a block.
A undid its adoption, as it must, and so was an old disk again, with no whole source. It failed a write, which is what the guarantees say of that case.
The oracle had forgotten that A was known to be old as soon as the session began. It now takes that back with the rest of an adoption that is undone.
The simulated operator then did nothing, since it never reverts the disk that was replaced last. It now does if the other is the older, as the node's message says to.
Only a blank volume gets here: with any data the old disk needs a resync, and its adoption is settled on disk before it is level.

**Second reader:** the simulator was wrong, and the account is true. A's disk was the older of the two backups and B's lacked a block, so "the restored node serves nothing" applies.
The trace is the same up to the failed write; after it, `revert` on B and a `resolve` bring the pair level. The excuse returns only to a node that had it when the undone session began.
With `--restores`, the old and the new simulator fail exactly the same seeds for each planted mistake: a node is outdated after any undone adoption (41 of 20,000);
the same, and a verdict does not clear it (291 of 20,000); it stays outdated after adopting (814 of 2,000). The operator's new `revert` was not reached in any of these, so it rests on this seed and on reading.
One mistake escapes both in 20,000 seeds: an undone adoption that does not make the node outdated again. `an_old_disk_whose_adoption_is_undone_still_knows_that_it_is_old` catches it.

## Three checks of 75 to 77

Their author replaced these scripted checks after they failed at fc1a021. **Second reader:** each check was wrong. I compared the three versions and read the failed runs' logs.

- **76, the count of a doubt copy's blocks: as strict.** It read `changed_blocks`, a field that `doubt_copies` does not have, and now makes the same comparison with `blocks`.
- **77, `status` on a hung disk: as strict.** It wanted "disk" in the line that gives the meaning, but the runbook promises only that `status` says which fault it is.
  It now wants "out of service", an action that moves the clients and names the disk, and `DISK_HUNG`. That last it takes from `--json`, so I also checked that the printed `problem` line names the disk. It does.
- **75, a client that attaches too late to be counted: as strict for those that attach before the loser adopts, but narrower.** In the failed run both nodes had adopted
  the decision, in the same millisecond, before the clients attached, so nothing should have failed them. The nodes are now paused in turns, and the clients attach after each exchange of messages.
  The second version missed the window with seeds 2103 and 2104, and rightly failed for it; the third takes each node as the loser. Its time to find the window grew from 45 to 70 s. What it demands of a failed write is unchanged, and it gained a control.
  - **It no longer attaches clients once the loser has adopted and the winner has not.** The first version would have wanted those failed too. I ran that case (seed 2252, five undone decisions, at 53a7da8), with every check of the data but not that demand.
    They are not failed: their writes wait, are answered once the winner is gone, and are then in the loser's volume and in the next copy. I judge that right, since they had nothing in flight at the decision.
    But "attaches to the loser too late to be counted", in the guarantees, can be read to include them.

A fourth change, to 73 on a full disk, only puts off the same failure until the data has been checked.

## Three changes after the check at eb9341a

**Seed 1101173448: the holes of a frozen image. Second reader: the oracle was wrong, and is as strict otherwise.** I printed A's state after each event of the turn.
A adopts the merge and lacks block 1, with no image served; freezes; and reverts, after which it lacks nothing. The failed read covered block 1. Only the blocks lacking at
the freeze itself are now excused, and only for `Unavailable`. In 130,000 new schedules (20,000 with `--restores`, 10,000 with `--debts`) that gave none of 19,344 frozen images
a hole that was not excused already, and all 419 failed reads of them had an older excuse.

**`a_dry_run_foresees_…`: a wait of 50 ms, added after it failed. Second reader: it was wrong as first written, but the wait is looser than it need be.**
I tried waits from 0 to 5 s. Asked on the full node, the dry run is right with no wait. Asked on its peer, it is wrong up to 0.25 ms and right from 0.5 ms: the peer has yet to hear,
and no document says that it knows sooner. Without the fix it is wrong in all four cases at every wait, so the test still catches the bug, and a real `resolve` is tested with no wait.
To be as strict as it can, it should wait 1 ms, and only when the peer is asked. It now does.

**The scripted check of a merge on a nearly full winner. Second reader: the check was wrong.** It wanted every block that the loser wrote from the copy, but a merge puts only the overlap there,
as the design always had it and the guarantees now say. I wrote its replacement, which wants the 1,000 overlapping blocks from the copy on both nodes, and the other 11,000 from both volumes.
In the copy those must be right too, or else EIO, and that only on the full node, with `COPY_UNREADABLE` and `given_up`. It passes with the seed that had failed,
and fails if one block of either kind is expected to differ. Without `--merge` it is unchanged.
The replacement was read in turn by someone who did not write it: every block that the loser wrote is still demanded, from the place where it is promised.
