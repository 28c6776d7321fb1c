# Q204: A replaced server sends no backups, and nothing says so

Status: fixed
Found by: an independent tester.

## How it showed

Both servers were replaced in turn, as the guide says. The pair then sent no backups, and health was OK.

## Cause

A node's target is not among the settings that a token carries, since it needs the store's key. Neither the guide nor `join` said to set it again.

## Fix

The guide has that step, and `join` names the other node's target and the command.

## Cost

None. A node with no target still raises no alarm.

## Test

`a_node_that_joins_is_told_that_it_sends_no_backups`.
