# N127: A volume that is put on rebuilt servers is shared for good

Status: fixed
Found by: an independent tester of the operator's tools.

## How it showed

Both servers were made anew, and had run once before they got the old data disks. The volume held a partition table, but `status` said `shared`. A second mount was let in on the other node, and synced sales were destroyed.

## Cause

A layout was recognised only in a client's write, and kept only in the memo. The new servers' memos outranked the stores' notes, and nothing writes a partition table, an LVM label or a LUKS header again.

## Fix

At a start and at an `attach`, a node reads the telling blocks of every version in its store (`find_in_store` in `layout.rs`). A switch needs no more, since any version was either in the store then, or comes from a peer that tells its layout.
The finding counts once the disk is not outdated, which is before it serves anything. Until then it may be another depot's disk, and a layout is never forgotten.
A volume that has already turned shared in this way is exclusive again from its next start.

## Tests

`a_partition_table_is_known_on_new_servers_that_had_run_before_they_got_the_disks`, with real processes, fails without the fix, and the original case passes.
`another_depots_disk_that_was_put_in_by_mistake_leaves_the_volume_shared` guards the exception. No test covers `attach`.

## Cost

A start reads two more blocks, and as many for each copy that differs in them.

## What it cannot do

If the telling block cannot be read at the start on either node, the layout is missed until the next. The old disk's fences and losses are the subject of [N142](N142-an-old-disks-note-is-dropped.md).
