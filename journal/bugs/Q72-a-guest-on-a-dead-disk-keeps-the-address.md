# Q72: A virtual machine on a dead disk keeps the standby from selling

Status: fixed
Found by: an independent tester, on installed guests.

## How it shows

The seller's data disk failed, and then the link was cut. The guest sold nothing, but kept the address, so the standby waited for ever.

## Cause

Under a mount the file system fails and ends the service. Without one nothing did, and a failed disk excused every hang.

## Fix

Units without a mount raise the alarm after 4 s with neither a disk nor the link, and are ended after 30 s. Under a mount, a failed disk excuses a hang only while the link is down too.

## Test

`a_virtual_machine_with_neither_a_disk_nor_a_link`, `a_unit_that_hangs_is_ended_although_its_node_sells_through`.

## Cost

None. A guest that hangs while it sells through the peer still only raises the alarm, since its node does not count those writes.
