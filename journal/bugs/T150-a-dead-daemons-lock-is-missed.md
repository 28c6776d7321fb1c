# T150: A start beside a hung disk now and then misses the dead daemon's lock

Status: fixed
Found by: `a_node_that_serves_over_tcp_restarts_while_the_replaced_disk_still_hangs`, once.

## How it showed

The start said that another twinvol was running.

## Cause

`/proc/locks` skips lines while other locks come and go. That has been shown by itself, and is the likely cause of that run.

## Fix

The list is read again, up to 20 times, until it has the lock.

## Test

`a_lock_is_found_while_others_come_and_go` fails with one reading.

## Cost

None.
