# T39: `set machine_budget` overwrites any file, and `set` misreports

Status: fixed
Found by: an independent test of the clients.

## How it showed

- `set machine_budget=` with the path of the node's key destroyed the key.
- Beside a daemon of 0.1.0, `set access=exclusive` said "is in effect", and a second writer got in.
- A `fleet set` that said `failed` stayed in the file.

## Cause

- Nothing looked at the file before it was used. A file that could not be used was also "in effect".
- 0.1.0 answers the same query, but reloads only keys.
- Only the local command took a refused change back. The daemon also let go of the settings' lock before it
  knew the outcome.

## Why the checks missed it

They named only new files, ran only new daemons, and had no `fleet set` that the node refused after saving it.

## Fix

A named budget must be new, empty or a budget, and none of the node's own names. `set` refuses any other, and
one that cannot be opened; a start warns and runs without it. A relative name counts from the node's
directory, like the other paths. `set` asks the daemon's release. Both ways to set take a refusal back under
the lock.

## What else was considered

A header would identify the file better, but nodes of 0.2.0 share it and would write over that.

## Test

`a_file_that_is_no_budget_is_never_written_over`,
`set_beside_a_daemon_that_reloads_only_keys_waits_for_the_next_start`,
`a_fleet_set_that_fails_leaves_the_file_as_it_was`.

## Cost

A named budget that is damaged must be removed before a node joins it again. `set` refuses one that is not on
a tmpfs.
