# T79: A stop succeeds beside a kept device

Status: fixed
Found by: an independent test of the service's fixes, as a lead.

## How it showed

The service had failed beside a container. `service stop` exited 0, and the container went on writing.

## Cause

A stop was done once both runners were idle, and one that keeps its device is idle. The judge asked the same.

## Fix

The stop is refused on either node, and names the user, as it does while the service runs.

## Test

`a_stop_is_refused_while_the_file_system`; installed, `kept_device`.

## Cost

A failing service is retried until that user has been ended.
