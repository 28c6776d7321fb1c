# U21: On a full disk, a file takes back unseen the room that it has just given way

Status: fixed
Found by: `resolve_finds_out_that_a_disk_is_full`, once [another change](../named-commits.md) had shifted its timing.

## How it showed

A sale failed with ENOSPC. After a restart, the same disk had room for eight more blocks.

## Cause

The slots were refused, so the map gave back 64 KiB, and the slots took half. The map then asked for a whole step again. That was refused,
but as on ext4 the file kept the other half, and the store had no record of it. Only the next start punched it out.

## Fix

A pool that has just given way asks for no more than its least for a while, as after a refusal. Any refused growth can still strand up to
one step in its own file. Punching that out was not tried, since a full XFS may refuse the punch.

## Tests

With the short patience and 40 values of `TWINVOL_SIM_SHIFT`, that test failed 15 times before and never after.
`a_dry_run_foresees_that_a_node_which_restarted` failed 17 times before and twice after; those two were not traced.
"Before" is 0.3.0 with a prototype of the memo. Both pass with their own seeds.
