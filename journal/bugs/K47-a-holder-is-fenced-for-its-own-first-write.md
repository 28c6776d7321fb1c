# K47: A holder is fenced for its own first write

Status: fixed
Found by: the simulator. [N74](N74-needless-refusals.md) listed the stories.

## How it showed

A node was killed as its client formatted the volume, or both lost power within a holder's first write. At the next meeting that client was fenced.

## Cause

The history names only the node whose clients wrote. The memo says whether the present ones have written, and whether they have been served the pair's volume. A write could reach the peer before the memo had either, and then passed for an earlier holder's.

## Fix

A holder's first write waits for the memo before it goes to the peer, as it already did for the fences that it causes. So does a write that may make the volume exclusive.

`another-needless-fence` was a mistake of the oracle. That client had been served a write through the peer, and was then left on a volume without it. The oracle knew this reason only for a client that was a holder at the time, and here the volume turned exclusive later.

## What else was tried

N74 saved the memo at each meeting, which held meetings up.

The first form of this fix let that write wait 5 s for a hung disk, not 2 s. A node left its disk early only for a write that the peer had. It now asks the peer for a commit, as it does for a parked write: `a_holders_first_write_waits_no_longer_for_a_hung_disk_than_its_second`.

## Tests

`fenced-without-need` and `a_holder_is_not_fenced_if_its_node_dies_with_its_disk_within_its_first_write` fail without the fix.

## Cost

That one write waits for one more commit and save. No write waits for a memo that is late, so a crash during `MEMO_LATE` can still cause the fence.
