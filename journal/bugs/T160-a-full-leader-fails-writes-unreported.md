# T160: Writes fail for lack of room, and that node's health only warns

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

Two equal disks filled, and the pair stayed connected. Each write on the follower failed with ENOSPC, and its health said `SPACE_LOW`. O16 promises an error.

## Cause

The leader refused those writes, so the follower's own disk never refused one. And `PEER_DISK_FULL` went only by the last meeting. The simulator's disks grow in such small steps that both refuse.

## Fix

`PEER_DISK_FULL` is raised from such a refusal until the leader tells of room.

## Test

`a_node_whose_writes_fail_on_its_peers_full_disk_says_so` fails without the fix.

## Cost

None.
