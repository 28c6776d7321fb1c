# T56: A new server gives clients the size from before `grow`

Status: fixed
Found by: an independent test of the fixes to backups and import.

## How it showed

`nbdcopy` opened the volume before the first meeting, and exited 0 with half of it.

## Cause

T11's fix is in the memo, which a new server lacks.

## Why the checks missed it

They replaced only the disk.

## Fix

A node that serves nothing yet closes the clients that it has told a smaller size, when it hears of a growth.

## What else was considered

The size in the token would not help after `init`, or after a later growth. Making `NAME.ro` wait would break
probes, for which it always opens.

## Test

`a_new_disk_or_server_gives_no_backup_of_the_size_from_before_a_growth`.

## Cost

Such a client must open the volume again. One that only asks for the size is still told the old one.
