# Q260: A nightly job stops at a former seller

Status: open
Found by: a review of the limits in the guarantees.

## How it showed

`a` sells in a cut and stops selling. `b` takes over, and sells. `a export depot.img || b export depot.img` then exits 0 on `a`, with a warning, and no image has `b`'s sales.
Likewise, `--cold` on the node that stopped first exports an old volume.

## Cause

A node that is apart gives a new file or a pipe if it has sales on its disk only ([U6](U06-lone-sales-give-no-backup.md)). It has the same evidence whether or not the other node has sold since.
Only a service that hears the other node sell can tell, and that node already refuses. `--cold` is the operator's word for a fact that no node has.

## What was tried

The first two were built and run. Each makes the test below get `b`'s sale or fail, and each was taken out again.

| Option | Outcome |
|---|---|
| Refuse once the client has left | U6 is back: if `b` has not sold, both nodes refuse, and sales that are on one disk get no backup. `sales_that_are_on_one_disk_give_a_backup` fails. If `b` has sold, the job still exits 0, now without `a`'s sales |
| Write the image, and exit 3 | That test fails, and so does `a_seller_that_has_restarted_in_a_cut`: the only seller's whole backup counts as a failure. By reading, a job that pipes to one name would then empty that backup as it tries the standby |
| Remove `--cold` | Not built. `--salvage` gives the same image, and hides damage too |

No one image is whole once both nodes have sold. The fleet says `diverging` then, and the manual says to back up both. `twinvol backup` sends both sides.

## Test

`a_nightly_job_does_not_succeed_on_a_former_seller` is expected to fail.
