# N157: `DISK_FULL` outlasts the `release` that it advises

Status: fixed
Found by: an independent tester of copies. Release 4758c70 has it too.

## How it showed

A copy that b had to fetch did not fit, so b said `DISK_FULL`, and advised a release. After the release the pair was `connected` and had no copy, but b went on saying `DISK_FULL` until the next meeting.
If b's disk had really filled up meanwhile, it was worse. b then did not mirror again until there was room for the copy that had gone.

## Cause

A fetch that does not fit notes how much room it wants, and the disk counts as full until that is free. A release did not withdraw the wish.

## Fix

Whenever fewer copies have blocks to fetch than before, as after a release, the node forgets the wanted room. Any other fetch that does not fit then asks again.

## Tests

`a_disk_is_no_longer_full_once_the_copies_that_did_not_fit_are_released` and `a_disk_that_had_filled_up_meanwhile_is_no_longer_full_once_the_copies_are_released` fail without the fix.

## Cost

If it was the other node's volume that did not fit, such a release costs one more meeting, which finds that out again. If another copy still does not fit, the log may say that the disk has room, and at once that it is full.
