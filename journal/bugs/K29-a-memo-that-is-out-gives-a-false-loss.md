# K29: A memo whose disk has long been out gives a false loss

Status: fixed, but for a limit
Found by: a review of 0.2.0's own records, in the cost of [R9](R09-reused-write-numbers.md).

## How it showed

A memo's disk hung. Over 4,096 sales followed in a cut, or beside a full data disk. The node was brought level, on a new disk in the first case, and restarted. It called itself outdated, or reported a loss.

## Cause

The memo still named an early write, of which that data disk had never had a digest. It might have been another life's. The tests let the memo's disk give errors, and such a disk keeps some later saves.

## Fix

While the memo is late, the store keeps the hashes of its last durable save and of the next seven (`durability/own.rs`). A start that finds one of those knows it for this life's, and goes by the store's later note.
It does the same for the last save that was written but not synced, which a kill leaves in the cache.

## Tests

`a_memo_that_failed_in_a_long_cut_is_no_loss_beside_a_new_disk` and `a_memo_that_failed_beside_a_full_disk_is_no_loss` fail without the fix.
So does `a_memo_that_keeps_a_save_from_the_middle_of_its_outage_is_no_loss`.

## Cost

Each save is hashed once more. The store has a note that 0.2.0 ignores.

## A save from the middle of the outage

Through errors or a power loss, a failing disk may keep any save from the middle of its outage, which no bounded record can name. R9 has that argument, and the false reports that follow from a restored memo.
So since 0.4.0 the store has a note from when the memo is late until it has caught up. Beside that note, a memo of the same line whose write has no digest and no pin is a *possible* loss, and the node is not outdated.
A digest that differs is still a loss. Two tests that end in `is_at_most_a_possible_loss` show it.

If the data disk died with the power, the note went too. The peer then disowned the memo's write, which gave a certain loss.
So each pulse now says whether the sender's memo is out, and the peer keeps the last word in a note. Its hello says that it has that note. A write that it then disowns,
and has no digest of, is a possible loss. Beside 0.3.0 nothing is said, and the loss is reported as certain, as it was.
At first the hello told of the outage. That left out one which begins with the link up, in a divergence, and kept the note until the next meeting.

Two other rules were weighed, and not built.

- Every write that the peer has no digest of is a possible loss. A sound memo's write always has a pin, so this would give up the certain loss, and the refusal to serve, that
  `sales_of_a_second_life_that_go_with_their_disk_are_reported_as_lost` demands.
- The peer pins what the late memo names. That fails for a save from the middle of the outage.

`a_memo_that_was_long_out_is_no_certain_loss_if_the_data_disk_dies_with_the_power` was the expected failure. `an_outage_of_the_memo_excuses_no_digest_that_differs_and_nothing_once_it_is_over` guards the certain losses.

Two runs still look alike, and both get a possible loss. In each, the peer fetches over 4,096 sales of a cut while the memo is out, and the link goes before the memo has caught up.
In one the memo names an early sale of that cut. In the other the machine has gone back with its memory, and the memo names a second life's sale under that number
(`a_second_life_that_looks_like_an_outage_of_the_memo_is_a_possible_loss`). The second was a certain loss before. The oracle takes only a certain report for a lost sale, so that test is expected to fail.

Two stalls and a kill ([N179](N179-a-stall-within-the-stamp.md)), or a `chown` of the memo and its stamp after a crash, are forms of [K30](K30-a-chown-after-a-crash.md).
