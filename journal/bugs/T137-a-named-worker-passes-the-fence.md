# T137: A worker that names itself passes the fence

Status: fixed
Found by: an independent test of the fix for T96.

## How it showed

A fenced program's worker changed its name, opened the volume, and overwrote the other node's sale.

## Cause

A worker was told from an adopted process by having its parent's name. That one test served two questions, whose safe answers are opposite: who may share a hold, and whom a fence covers.

## Why the checks missed it

T96's worker kept its name.

## Fix

A fence covers every process that may have been forked from the fenced one, whatever its name. Sharing a hold still needs the name.

## What else was tried

The program's file or the layout of its memory would tell a worker for sure, but `/proc` hides both from the daemon's user.

## Test

`a_fenced_programs_worker_that_names_itself_is_fenced_too`.

## Cost

A process that a fenced program has only adopted is refused too.
