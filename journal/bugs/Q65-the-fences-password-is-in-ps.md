# Q65: Any user reads the password of `--fence` or `--check`

Status: fixed
Found by: an independent tester.

## How it shows

`ps` shows the whole command while it runs, and a check runs every 5 s.

## Cause

The command was an argument of `timeout` and of `sh`.

## Fix

It is passed in the environment, which only root can read. The shell unsets it first, so no child that changes its user gets it.

## Test

`no_process_shows_the_text_of_an_operators_command`.

## Cost

None. A password that the command itself gives a program as an argument is still seen.
