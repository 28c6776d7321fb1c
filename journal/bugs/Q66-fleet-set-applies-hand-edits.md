# Q66: `fleet set` applies root's edits in the operator's name

Status: fixed
Found by: an independent tester.

## How it showed

`twinvol.toml` had been edited for the next start. `fleet set` of another key put all of it into effect, and the log named the remote operator.

## Cause

Every change ended in a reload of the whole file.

## Fix

`fleet set` takes up only its own assignments, and a `join` only the trusted keys. A command that root runs on the node still takes up the whole file, in root's name.

## Tests

`a_setting_from_afar_leaves_roots_edits_for_the_next_start`.

## Cost

None.
