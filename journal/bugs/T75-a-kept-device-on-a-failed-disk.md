# T75: A kept device on a failed disk stops all sales

Status: fixed
Found by: an independent test of the service's fixes.

## How it showed

The seller's disk failed, and then its database crashed, with a shell in the mount. Nobody sold until the shell left.

## Cause

With T9's fix, `could_open` withheld consent while the device was kept, even on a node that could not start. The schedules ask for sales only once every fault has ended.

## Fix

Once a kept device has stood in the way of the peer's claim for 15 s, the runner writes the file system out, shuts it down and detaches it, as at a shutdown. Consent alone would not do, since the device holds the volume. Starting again through the peer's disk would not help a node that is diverged too.

## Test

`a_device_is_not_kept_on_a_node_that_cannot_start`; installed, `kept_device`.

## Cost

Whatever still used the file system gets errors from then on.
