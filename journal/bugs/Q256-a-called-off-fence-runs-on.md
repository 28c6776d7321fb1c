# Q256: A fence that is called off runs on

Status: fixed
Found by: an independent tester of [Q65](Q65-the-fences-password-is-in-ps.md)'s fix.

## How it shows

A fence that caught `SIGTERM` fired 20 s after the link was back. Earlier builds did that too.

## Cause

`timeout` ends with its shell, and so never sends its `SIGKILL`.

## Fix

What is left of a command is killed once it is called off or out of time.

## Test

`a_command_that_catches_the_signal`.

## Cost

A program under the shell gets no time to tidy up.
