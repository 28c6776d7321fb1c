# U111: A backup finishes with an old map of holes

Status: fixed
Found by: a review of the limits in the guarantees.

## How it showed

A tool got the map of `NAME@now`, and lost its connection before its first read was answered. It read on from offset 0 on a new one, as `nbdcopy` does through nbdkit's `retry` filter. If the old map had data only at the start, it finished with the new moment's data there, and without what had been sold into the hole behind it.

## Cause

[The rule](../backups.md#read-from-its-start) holds for the connection that reaches the end. With a hole at the end, no connection had to.

## Fix

On an export that is read from its start, the last block is always said to have data, and to be dirty in each bitmap. The tool must read it. A new connection allows that only if it has itself been asked for all before it, so passing over any hole of an old map fails.

## What else was considered

Giving no map would make each backup read the whole volume. Refusing a read before block status would refuse `qemu-img`, which probes the format first.

## What is left

A tool could ask the new connection for the whole map, and yet keep the old one's answers. It then sends just what a tool sends that begins anew, so two runs look alike. No stock tool is known to.

## Test

`a_backup_cannot_finish_on_a_new_connection_with_the_old_ones_map`, which failed before.

## Cost

A map of `NAME@now` has one block more than it needs.
