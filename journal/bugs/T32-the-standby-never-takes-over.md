# T32: A labelled address, or a fence's child, prevents the takeover

Status: fixed
Found by: two independent tests of the installed service.

## How it showed

The standby was still waiting after 60 and 90 s, with `--takeover 5s`.

## Cause

`getifaddrs` gives the label `eth2:1` in place of the interface, so no probe could be sent. A program's output was read to its end, which a child kept open. The scenarios had neither.

## Fix

The interface is the label up to its colon. Any other label is refused by `service set`, and raises `SERVICE_UNSAFE`. Output goes to files in memory, and only the exit is waited for.

## Test

`a_child_that_is_left_behind`; installed, `labelled_address`, `fence`.

## Cost

None.
