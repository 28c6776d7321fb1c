# K28: Needless divergences and losses (K28 to K30), and an unchecked memo (K31)

Status: open in part
Found by: a review of 0.2.0's own records.

## K28: open

[N74](N74-needless-refusals.md) has both false divergences, with stories that are expected to fail. Each needs a write in doubt to be dropped, which on a backup may be a sale. No fix was built.

## K29: open

A node restarts beside a memo that failed long ago, or two stalls and a kill leave memo and stamp with late times. [R9](R09-reused-write-numbers.md) and [N179](N179-a-stall-within-the-stamp.md) have these. For the stalls, a restore of both files without their times leaves the same memo and stamp. No fix was built for the rest.

## K30: a limit

A node is backed up, and its peer is out of reach.

1. It crashes, and somebody runs `chown -R` on its files.
2. It sells and crashes, and the backup is written over its files in place, with their times.

Both leave the same bytes, inodes, birth times and times of writing, and a new time of change on each file. Nothing else has heard of the sale. So a node that serves in the first serves old data in the second. It refuses in both, until it meets its peer or an operator runs `accept`.

## K31: no bug

An old memo beside an empty disk is reported, since the peer knows that this machine has had more. A failed disk had never been tried. It gives the same possible loss with no change to the code: `so_it_is_beside_a_failed_disk`.
