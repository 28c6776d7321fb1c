# N13: with an older daemon, Ctrl-C does not withdraw a `resolve`, though it says so

Status: fixed
Found by: an independent tester of the operator's tools, while trying to break the fix of L10.

## How it showed

The new package was installed, and the daemons of fd06d48 still ran. An interrupted `resolve` was carried out all the same.

## Cause

The fix of L10 made the command send `ResolveExactly`. The older daemon knows that from the admin API, and does not watch for its caller's going.

## Fix

On the control socket the query is `ResolveWhileAwaited`, which an older daemon refuses. The guide says that `resolve`, `accept` and `hold` need the daemon's own version.

## Tests

`resolve_asks_nothing_that_an_older_daemon_would_take_and_not_withdraw`, which fails without the fix.

## Cost

The new `resolve` does not work with an older daemon.
