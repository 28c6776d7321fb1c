# T96: A worker of a fenced program writes

Status: fixed
Found by: an independent test of the clients.

## How it showed

A fenced program forked a worker, which opened the volume and overwrote the other node's sale.

## Cause

Holds went by the program, and fences by the process.

## Why the checks missed it

Their workers were all forked before the fence.

## Fix

A fence covers every new process of that program (`Hold::may_have_cache_of`).

## What else was tried

At first that refused the later jobs of fio, whose parent looks at the volume and was fenced by its first job's write. So a write no longer fences the writer's own program.

## Test

`a_worker_that_a_fenced_program_forks_is_fenced_too`.

## Cost

A program whose fenced worker still runs cannot open the volume through another. A worker that has outlived the fenced process still passes for a new program, as the manual says.
