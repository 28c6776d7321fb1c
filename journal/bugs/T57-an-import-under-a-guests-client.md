# T57: An import changes the volume under the client of a node without its disk

Status: fixed
Found by: an independent test of the fixes to backups and import.

## How it showed

After the meeting, the connection read the image where it had written, and wrote on.

## Cause

A node whose disk is out hears of no copies, and so of no import.

## Why the checks missed it

T17's tests had both disks.

## Fix

That of [T54](T54-an-import-without-a-copy-goes-unseen.md).

## Test

`an_import_in_a_cut_closes_the_clients_of_a_node_whose_disk_is_out`.

## Cost

None beyond that.
