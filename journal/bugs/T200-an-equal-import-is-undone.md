# T200: An import in a cut that changes no block is undone

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

In a cut, the volume was ruined on one node. An operator imported the last backup on the other, which still equalled it. At the meeting the ruin replaced it, with health OK.

## Cause

An import that changed nothing began no generation.

## Why the checks missed it

Their equal imports were all made while connected.

## Fix

Without a link, an import always counts.

## What else was considered

Keeping no copy would be one more path through the switch, and a later pass over the same source could then replace real sales without one.

## Test

`an_import_in_a_cut_is_not_undone_although_it_changes_no_block`.

## Cost

Such an import keeps a copy that equals the volume.
