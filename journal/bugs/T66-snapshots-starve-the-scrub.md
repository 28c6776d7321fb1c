# T66: With nightly snapshots, the scrub never comes back to the volume

Status: fixed
Found by: an independent test of snapshots.

## How it showed

A flipped bit was never repaired, and its block went with the other disk. Health was OK.

## Cause

After the volume, the scrub read each other version whole. Each snapshot was released before it was through, and there was always a newer one. No test of the scrub had snapshots.

## Fix

After the volume, one walk reads what any other version has and the volume has not, each slot once. It does not depend on which versions there are.

## Test

`the_scrub_reads_the_volume_and_a_kept_snapshot_although_others_come_and_go`.

## Cost

None. A pass no longer reads shared blocks once for each version.
