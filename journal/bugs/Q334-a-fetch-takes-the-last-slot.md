# Q334: A fetch in a divergence takes the last slot

Status: fixed
Found by: `two_full_disks_have_a_way_out_even_after_a_power_loss`, once Q332 and Q333 were fixed. It was not tried on real daemons.

## How it showed

A `release` gave a full disk room. The replica took all of it, and the next sale failed with ENOSPC.

## Cause

Only the reserve stopped such a fetch. With none, the fetch went on until the store had no slot left.
The test has no reserve, and had passed because the last batch happened not to fit.

## Fix

With no reserve, such a fetch leaves one zone of the store's own slots. Of 32 sizes of disk, 23 refused the next sale before. With one slot left, five did, since slots give way to the map a zone at a time. With a zone, none does.
Leaving the zone beside a reserve too was tried, and two of the tests of Q95 then failed. So a reserve that something else has taken since the last measurement still protects nothing.

**Cost:** without a reserve, a replica needs one zone more.

## Test

`a_fetch_that_fills_the_disk_leaves_room_for_a_sale`.
