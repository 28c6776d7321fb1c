# T55: The nightly job backs up a standby whose daemon is down

Status: fixed
Found by: an independent test of the fixes to backups and import.

## How it showed

It exited 0 there each night, and no backup had a sale since the stop.

## Cause

T14 was fixed only for a running node. A stopped one gave a new file with a warning.

## Why the checks missed it

They demanded that.

## Fix

The export of a stopped node asks the peer, by the handshake that checks a key, whether it has written alone.
It gives a new file if the peer says no, or if the peer's machine says that no daemon listens. A data disk
without the rest of its directory asks nobody, since no job runs there.

## What else was tried

The first fix made every stopped node need `--salvage`. That broke O11 and the cold backups of 0.2.0, and
`--salvage` hides damage. Eight tests and the drill had been changed for it, and are back as they were.

Going by the time since the stop would pass a standby that crashed just before the job.

## Test

`a_stopped_node_gives_a_new_file_unless_its_running_peer_has_newer_writes`,
`an_export_is_refused_unless_its_node_knows_that_it_is_current`, and the chain in `nightly.rs`.

## Cost

A stopped node whose peer is silent waits 5 s, and then needs `--salvage`, as a running standby does in a cut.
So does one beside a running 0.2.0. A firewall that rejects, rather than drops, looks like a stopped peer: a
stopped standby behind one still gives a new file, with a warning.
So does one whose peer has sold and then stopped. To this node, that looks like the cold backup of a level pair, which
O11 promises. `a_stopped_standby_gives_no_backup_while_the_seller_is_down_too` is expected to fail.

## What an independent test of the fix found

A seller that had since been given an empty or old disk, or that had only promoted, said that it had written nothing.
Both count now.

## Why the rest stays

Two runs look alike. In both, `b` stops, then `a` stops, and `b` exports. In one, `a` sells in between. `b` has the same files and gets the same reset in both, and O11 demands an image in the run without a sale. A firewall that rejects sends that reset too.

## The fix of 0.4.0

A refused connection proves nothing, so only the peer's word counts, or the operator's `--cold` where the peer cannot be asked. O11 says so now, and both expected failures pass.

The peer also names the writes that it has. A standby whose whole machine has gone back lacks some that were mirrored, and is refused although the peer has written nothing alone. 0.3.0 names none, so beside it that case is not seen.
Tests: `a_stopped_pair_is_exported_on_the_operators_word_and_only_to_a_new_file`, `a_stopped_standby_whose_machine_has_gone_back_gives_no_backup`.
