# T245: A path whose name does not resolve passes for a stopped peer

Status: fixed
Found by: an independent test of the operator's tools.

## How it showed

With one such path and one that refused, a stopped standby exported old data beside a running peer.

## Cause

[T207](T207-one-refusing-path-passes-for-a-stopped-peer.md) counted only the addresses that had been found.

## Why the checks missed it

They used no names.

## Fix

A refusal counts only if every name resolves.

## Test

`a_path_whose_name_does_not_resolve_does_not_pass_for_a_stopped_peer`.

## Cost

A cold backup then needs `--salvage`.
