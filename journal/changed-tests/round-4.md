# An independent check of the tests that changed after 72656f3

Each change to a test or to the oracle from 72656f3 to c480fc5 was read by somebody who wrote none of them. The questions were whether the old test was wrong,
whether the new one is as strict, and whether it is wider than its argument. Every old test was wrong, or held a mechanism that has gone, and no change was found to hide a bug. Five rules were too wide.

## The oracle

| What | Verdict | What was done |
|---|---|---|
| N82, a lost copy of writes in flight | Too wide. Any later `accept` counted, even on a node that knew of no loss | The accepting node must report or announce a loss. Two copies of one node and size still share an announcement, since that names no copy |
| N83, a block written over before it was read | Too wide. Any damage to a block with any later write excused it in every such copy that lists holes | The error must be a passing one, in a write that was in doubt, and that is older than the copy's last listing |
| N85, the peer's unanswered writes | Too wide. Any new disk counted, and so did writes that reached it afterwards | The disk must have been aside when the holder opened, and must have brought the write with it. The oracle still cannot tell whether the opened volume had it too |
| N79, a write behind the memo | Too wide. An error of the memo counted however short it was | The outage must last half the link timeout. A write that joins the wait late is refused too, as after a stalled disk |
| N75, the history's bound | Too wide. Four times the setting is the product's own last limit, so unnamed generations could fill it unseen | The setting, and one more for each write that was in doubt, each copy and each replaced disk, up to four times the setting |
| N89, volumes that were begun apart | At first too wide, since it took the node's word. Its narrowing (50219c2) is sound | |
| N73, the pages that a backup lacks (52612a7, ae0143c) | Sound. It needs a restore, and the page's own checksum in the last commits | |
| N78, N80, N81, N84 | Sound. N78 allows only a notice, and N81 only one turn more | |
| a9c029e | Only stricter | |

Those five narrowings (54a2c4b) were then read by somebody else, and each only takes cases out of its excuse.

**The history is still bounded**, by 16,384 generations, as the guarantees say. It passes 4,096 only if more than 2,048 old ones are named. With room for 200, and 200 cuts that each left a write in doubt,
it had up to 268 generations, with under 1,000 parents in all. The oracle's bound stays loose in a long schedule: a history that was kept three times too long failed 1 of 500.
The exact bound is held by the incidents in `history.rs` and by a unit test. That the copies' tips never name too many was not shown.

## The other tests

| What | Verdict |
|---|---|
| 11929ef, the cut after `empty` | As strict. A cut before the peer has read now ends the command, so the old test missed its moment. The new one catches `guests-stamp-not-raised` |
| 801330d and e008bce, a client's presence | Stricter. The two tests that went held signs of life that proved nothing, and one that stays asserts that they do not count |
| 6c8dda7, and the other expected failures that must now pass | Stricter |
| 98d0802, a store that shares extents | It keeps its assertion, but waits for the copying. So no test shows a disk that fills before that ends. N70 is open, and names the XFS that has no room for both |
| a6ae1af, a link and a relay of 7 ms each | Right. They carry 585 kB/s, and the two cases in its place carry under 400 |
| 51dc6c5, `a_copy_keeps_its_surroundings_if_a_promotion_has_taken_them_from_the_volume` | Not announced. It has the same assertions on both nodes, waits until the copy may shrink, and catches `copy-shrunk-without-proof` |
| The golden tests | The fixtures of the older stores and memos are still read |

## The planted bugs

N96's early refusal masked `empty-without-proof` in `a_volume_that_holds_a_copy_cannot_be_emptied`. `a_volume_is_not_emptied_under_a_doubt_copy_that_is_half_fetched` reaches the check behind it, and fails without that.

The list was run at 14a9e86, each bug until its first finding, and 86 of the 88 were caught. The one above was not, nor was `guest-does-not-wait` by the quick incidents, the stories or 2,400 seeds.
`loss-not-in-the-memo` was caught only by seed 71 of `--switches`. These two now have incidents in `narrow.rs` that fail with them.

| Bug | Incident |
|---|---|
| `guest-does-not-wait` | `a_guests_later_sales_are_not_acknowledged_without_its_memo` |
| `loss-not-in-the-memo` | `the_memo_keeps_such_a_loss_when_the_next_disk_fails_too` |
