# N17: `untrust` exits 0 while the daemon is starting, and the daemon then links with that key

Status: fixed
Found by: an independent tester, while trying to break the fix of N9.

## How it showed

A new data disk held a start up for 1.5 s. `untrust` in that time succeeded, and the pair became `connected` all the same. `operator revoke` had the same gap.

## Cause

The daemon read the keys before it opened its store, and bound its control socket after. In between, the command took it for stopped.

## Fix

The daemon reads the keys and the operators once its control socket is bound. Any later change reaches it there.

## Tests

`a_key_that_is_untrusted_while_the_daemon_starts_is_not_linked_with`, which fails without the fix. The original case passes.

## Cost

None.
