# N431: A replica that just fits is refused half way

Status: fixed
Found by: `a_replica_that_did_fit_is_given_up_before_a_sale_fails`, once, on a busy machine.

## How it shows

A node with 100 MiB free fetches a replica of 80. After a second it says that its disk is full, and fetches no more. Nothing is lost.

## Cause

It was found by reading. The slots for [deposits](../resync-rates.md) grew in steps as large as all deposits so far, so the last step asked for more than the disk had. ext4 refuses such a step, but keeps what it could give. The next reading of the free space then showed none, and the store did not count that part as its own. A quick fetch had ended before that reading.

## Fix

A step for deposits is at most an eightieth of the free space, or else the usual 8 MiB.

## Test

`deposits_take_little_more_than_they_need_of_a_disk_that_has_little_left`.
