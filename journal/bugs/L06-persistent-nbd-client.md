# L6: `nbd-client -persist` escapes its fence

Status: fixed
Found by: the review of fd06d48.

## How it showed

`nbd-client` connects, forks and exits. The fence was on the dead parent and ended at once, even after `hold --take`. The child connected again as a stranger, and overwrote the other node's sale.

## Cause

A local client was known by the one process that had connected.

## Fix

Every `nbd-client` is known by its user and its command line, which names its device, and which a child shares. Its hold or fence lasts while any such process lives. Nothing depends on finding `persist`, so it makes no difference whether that is on the command line or in `/etc/nbdtab`. Without `persist` no process is left, and the fence ends with the connection, as before.

## Tests

`an_nbd_client_that_persists_is_fenced_until_its_child_has_ended`, whose client has no `-persist` on its command line. It was seen to fail without the fix. The original script now keeps the sale.
Both imitate `nbd-client`. The real one was not run, for want of the kernel's module.

## Cost

When such a client has no connection, the event loop reads `/proc` once to find its heir, and again when that ends. That was not measured.
The daemon must be able to see other users' processes, as it can under the packaged unit; a `/proc` that is mounted with `hidepid` defeats this.
