# T208: After `hold --take`, the runbook's unmount hangs

Status: fixed
Found by: an independent test of the clients.

## How it showed

A kernel client had 32 writes in flight as it was evicted. They were still in flight 75 s later, and the unmount hung. Nothing was lost.

## Cause

Without a timeout, Linux 6.1 never fails a request that it has sent on a connection that has died. The runbook did not detach the device.

## Why the checks missed it

Their evicted mounts were idle.

## Fix

The runbook detaches first. In that test, this ended the hang at once.

## What else was considered

The node could answer what it has read before it closes, but not what is still on its way.

## Test

The installed scenario `evicted_nbd_client` takes that command from the runbook, and runs it on a busy, evicted device.

## Cost

None.
