# T137: A worker that names itself passes the fence

Status: open
Found by: an independent test of the fix for T96.

## How it showed

A fenced program's worker changed its name, opened the volume, and overwrote the other node's sale.

## Cause

A worker is told from an adopted process by having its parent's name.

## Why the checks missed it

T96's worker kept its name.

## Fix

None was tried, for lack of time.

## Test

`a_fenced_programs_worker_that_names_itself_is_fenced_too`, expected to fail.
