# N9: `operator revoke` exits 0 and the key stays, if another command edits the settings at that moment

Status: fixed
Found by: an independent tester of the operator's tools.

## How it showed

`operator revoke` and `operator add` ran together, as two jobs of a configuration tool would. Both exited 0, and in 17 of 20 rounds the revoked key was still listed.

## Cause

Each command read `twinvol.toml`, changed it and replaced it, with no lock.

## Fix

`trust`, `untrust`, `rotate-key` and `operator add` and `revoke` lock the node's directory from their first read until the daemon has taken the change up.

## Tests

`a_revocation_is_not_undone_by_another_command_at_the_same_moment`, which fails with the binary of fd06d48. The original case passes.

## Cost

Such a command waits for another, and gives up after 30 s.
