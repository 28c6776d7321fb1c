# Q260: A nightly job stops at a former seller

Status: fixed for an exclusive volume
Found by: a review of the limits in the guarantees.

## How it showed

`a` sells in a cut and stops selling. `b` takes over, and sells. `a export depot.img || b export depot.img` then exits 0 on `a`, with a warning, and no image has `b`'s sales.

## Cause

A node that is apart gives a new file or a pipe if it has sales on its disk only ([U6](U06-lone-sales-give-no-backup.md)). It has the same evidence whether or not the other node has sold since.
So exit 0 vouched for something that it could not know.

## Fix

Such a node still writes the whole image, but exits 1 if its client has left, and says that the image is written. The same holds for a snapshot that it took in that state.
The job then goes on to `b`, which replaces no file. So it fails, and `a`'s sales are in the image. `accept --backups` and `--salvage` give exit 0, as they did.

| Other options | Outcome |
|---|---|
| Refuse once the client has left | Built. U6 is back: if `b` has not sold, both nodes refuse, and sales that are on one disk get no backup. If `b` has sold, the job still exits 0, now without `a`'s sales |
| Exit 3 on any node that is apart and has restarted or taken over | Built. The backup of the only seller then fails every night of a cut, and `a_seller_that_has_restarted_in_a_cut` with it |
| Remove `--cold` | Not built. `--salvage` gives the same image, and hides damage too |

## Cost

The job also fails if nobody has taken over, until a client writes again or the nodes meet. A job that pipes both nodes' exports to one name empties the first image as it tries the second, and fails too.

## What is left

An independent tester showed that on a shared volume, the node that wrote last before the cut still exits 0 after its client has left and the other has sold.
The manual promises that node's backups in a cut, and a shared volume's clients come and go. To fail that export would also fail each night's beside a dead peer, since the node sees the same. No fix was built.
`a_nightly_job_does_not_succeed_on_a_shared_volumes_former_seller` is expected to fail.

## What no node can tell

A node that still sells in a cut exits 0, although the other may be selling too. It has the same evidence beside a dead peer, where its backups must go on. The fleet says `diverging`, and `twinvol backup` sends both sides.
`--cold` is the operator's word for a fact that no node has.

## Test

`a_nightly_job_does_not_succeed_on_a_former_seller` failed before. [One test changed](../changed-tests/0.4.0-exports-and-caches.md).
