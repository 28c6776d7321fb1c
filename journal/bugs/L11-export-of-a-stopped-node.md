# L11: `export` of a stopped node passes off zeros or old data

Status: fixed
Found by: the review of fd06d48.

## How it showed

With the daemon stopped, `export` exited 0 on a node that was empty, half filled, outdated or behind. A nightly `export --overwrite` then replaced a good backup.

## Cause

The offline path read the store, and looked at neither its ledger nor the memo.

## Fix

`check_stopped` in `cli/export.rs` runs before any block is read. The command fails, and leaves the old file, in these cases:

`--salvage` also puts zeros for blocks that cannot be read.

| The stopped node | With `--salvage` |
|---|---|
| Has an empty or half-filled disk | It still fails, since that volume is blank. The message names the partial replica, if there is one |
| Lacks a write that it acknowledged, or that it knows its peer to have, as a diverged node does | It exports, and warns |
| Has files that are copies, and has not met its peer since | The same |
| Is asked for a partial copy | The same. `--zero-unreadable` counts as asking for a salvage |

Writes that are in a divergence copy, or that an operator has released or accepted as lost, do not count as lacking.
A stopped node that never heard of its peer's later writes cannot know of them, just as a running one that cannot reach its peer. For a running node, see N4.

## Tests

In `export.rs`: `a_stopped_node_that_is_empty_or_half_filled_exports_no_volume`, `a_stopped_node_that_is_behind_exports_only_as_a_salvage` and
`a_node_whose_disk_is_outdated_or_may_be_exports_only_as_a_salvage`. All three fail with the binary of fd06d48.
`writes_that_were_set_aside_or_given_up_do_not_keep_a_stopped_node_from_exporting` guards against false refusals. Two of the three original cases pass as they are.
The third, `daemon/repro/export_stopped.py`, is wrong: a preparatory step expects a running node to export a partial replica with only a warning, and the blocks that such a replica lacks are unreadable since R10.
When that step may also be refused, the script fails on fd06d48 and passes on 4758c70.

## Cost

An export from a copy of a node's directory, or from a stopped node of a diverged pair, needs `--salvage`.

## Attempts that failed

A warning for an old volume was not enough: the exit status was 0, and the backup was replaced.
