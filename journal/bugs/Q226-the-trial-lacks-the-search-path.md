# Q226: the trial lacks the server's `search_path`, so every sale is `refused`

Status: fixed
Found by: an independent tester, before any release had it.

## How it showed

A check called a function that called another in the application's schema. All 100 sales were conflicts, though the live database took them.

## Cause

The trial had only the path that `ALTER DATABASE` sets, and the server's files of settings are not read.

## Fix

It also takes the path that is set for all roles, and puts every other schema after it. The live SQL keeps its session's path.

## Test

`the_trial_finds_a_function_on_the_servers_search_path`

## Cost

If only the application's role has the path, the trial passes, and the live SQL fails whole until its session has that path too.
