# T107: `empty` destroys a snapshot that only this node has

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

A node took a snapshot in a cut, and was then too full to catch up. After `empty`, neither node had it.

## Cause

`empty` looked at writes and copies, but not at snapshots.

## Why the checks missed it

No emptied node in them had one.

## Fix

The command refuses, and names the snapshots to export and release first.

## Test

`no_snapshot_that_only_this_node_has_is_emptied_away` failed before.

## Cost

That refusal.

## What an independent test of the fix found

The peer could give a snapshot up during the prompt, so the command looks again after it. It does not look while the
peer reads its volume.
